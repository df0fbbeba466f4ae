# An upload could never finish once the network had lost one of its parts

**Who found it.** An independent check named it as a suspicion, and the test below confirmed it.

**How it showed.** A part was saved ahead of its completion, and then all three of its nodes were lost. Every completion got a 503. The gateway still listed the part, so `put` did not send it again, and failed each time until the upload expired a week later.

**The cause.** The completion tried to read the part back, and reported that failure as a passing one. Nothing told the client that the part was needed again.

**The fix.** If that read fails and the ledger shows that the part is not kept, the completion gets `InvalidPart`. `put` then [sends every part again](bug-rotten-part-never-resent.md).

**The test** is `restores::a_completion_asks_for_an_early_part_that_the_network_has_lost`. Without the fix it gets the 503.

**The cost.** Stock clients do not retry `InvalidPart`. So if all three of a part's nodes are away for long enough to fail their proofs, such a client fails at once, where its retries might have outlasted the outage. The upload itself stays, and can be completed when they return.
