# `audit` passed a file that a restore left out

**Who found it.** An independent tester, a model, gave it as a lead.

**How it showed.** A receipt had a `.deleted` mark although its file was not deleted, as [an earlier bug](bug-rm-marked-another-shards-receipt.md) or a mistaken `--accept-deletions` can leave it. `audit` warned and passed, and a restore from the receipts left the file out.

**The cause.** `get` and `receipts` took such a mark back, but `audit` and `renew --days` followed only a later version.

**The fix.** They take it back too, if the gateway shows that very version and is neither read-only nor incomplete.

**The test** is `audit_takes_back_the_deletion_of_a_version_that_the_gateway_still_lists`.

**The cost.** If a gateway wrongly brings back a deleted file, `audit` warns of that only once, and a restore has the file until it is deleted again.
