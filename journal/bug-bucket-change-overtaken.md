# An older request undid an acknowledged change to a bucket

**Who found it.** An independent review of f3a18aa found it, and the record does not say who found the two further shortcuts.

**How it showed.** While the ledger was halted, a lab opened a bucket, got no answer, and closed it. The closing got a 200 at once, and the bucket became public when the ledger moved.
Renewal that was switched back on went off in the same way, and a bucket that was made again was gone.

**Cause.** A request that seemed to change nothing was answered from the catalogue, with no look at the writes in flight.

**Fix.** Each such shortcut first looks for a write in flight to the same entry, at any gateway, and only then reads the entry. A change of settings waits for that write, and making a bucket joins or outranks it.
Two more shortcuts had the same flaw: making a file `private` while its bucket was being opened, and a delete with a size, time or version while the key was absent and a put was in flight.

**Test.** `test_a_change_to_a_bucket_that_was_answered_holds` in `tests/boto/overtaken.py`, and the next case there for the delete. Both fail without the fix.

**Cost.** One more read of the catalogue. Behind a write that cannot land, a change that would have got a false 200 gets a 503 after 20 s.
