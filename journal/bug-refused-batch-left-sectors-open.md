# A refused batch left open the sectors of its hedges and of a rejected append

**Who found it.** An independent check named it as a suspicion, and the test below confirmed it.

**How it showed.** A gateway that refuses a batch because too few nodes are up [closes the sectors that may hold it](bug-last-write-lost-with-one-disk.md), so that a ledger restored from a later backup knows that it was never saved.
It missed the sector of a hedge that had lost its race, and one whose append the ledger had rejected, for example as busy. After a restore with a lost catalogue, a batch there could be taken for one that may have been saved.

**The cause.** The planner noted a sector only when it abandoned an attempt, and those two kinds of attempt end in other ways.

**The fix.** It notes the sector when the attempt begins.

**The test** is the planner's `so_does_one_that_was_hedged_and_then_found_the_ledger_busy`. It fails without the fix.

**The cost.** Each further sector that is closed costs the fee for opening another, and the unused end of its last segment. A refusal for any other reason still closes nothing.
