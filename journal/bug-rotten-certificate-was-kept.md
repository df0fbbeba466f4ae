# A node kept a rotten certificate in place of a sound one

**Who found it.** A model, by reading. A test on a whole node then showed it.

**How it showed.** A masked batch's certificate had one wrong bit, and could still be parsed. The node took it for kept, never fetched it again, and gave it to the owner. The owner checks it and passes it over, so no answer was wrong, but that node had no evidence of the receipt.

**The cause.** The node asked only whether the file was legible.

**The fix.** It checks the signatures of the certificates that it finds when it takes a segment up, and fetches again any that fails.

**The test.** `a_certificate_that_has_rotted_and_is_still_legible_is_fetched_again`.

**The cost.** A node checks one more signature for each masked batch after a start, and for each batch that a lane has when the ledger first lists it. Rot while the node runs is not noticed, but a certificate is needed only until the seal.
