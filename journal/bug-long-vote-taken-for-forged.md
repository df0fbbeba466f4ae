# An honest vote could be taken for a forgery

**Found by** an independent tester, a model, from reading. It has not been seen on processes.

**How it shows.** A verifier locks up to 256 batches beyond the ledger that it sees. If it sees an older ledger after a power cut, its vote carries more than 256. The ledger takes that for a forgery, and ignores its tip. With two such verifiers of four, the lane never closes.

**The cause.** The limit was applied when a batch was locked, and not when a vote was made.

**The fix.** A verifier casts no vote that is too long. The block that it locked from is final, so its ledger soon catches up, and the vote then fits. Relaxing the ledger's check would have changed the rules.

**The test** is `on_an_older_ledger_it_casts_no_vote_that_is_too_long_to_be_believed`.

**The cost** is none. A lane in which a verifier is already marked stays so.
