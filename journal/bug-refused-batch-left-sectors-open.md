# A refused batch left open the sectors of its hedges and of a rejected append

*This page describes the code at b1aef5fb, which has since been removed.*

**Who found it.** An independent check named it as a suspicion, and the test below confirmed it.

**How it showed.** A gateway that refuses a batch because too few nodes are up [closes the sectors that may hold it](bug-last-write-lost-with-one-disk.md), so that a ledger restored from a later backup knows that it was never saved.
It missed the sector of a hedge that had lost its race, and one whose append the ledger had rejected, for example as busy. After a restore with a lost catalogue, a batch there could be taken for one that may have been saved.

**The cause.** The planner noted a sector only when it abandoned an attempt, and those two kinds of attempt end in other ways.

**The fix.** It notes the sector when the attempt begins.

**The test** is the planner's `so_does_one_that_was_hedged_and_then_found_the_ledger_busy`. It fails without the fix.

**The cost.** Each further sector that is closed costs the fee for opening another, and the unused end of its last segment. A refusal for any other reason still closes nothing.

## What remains

We left the other refusals as they are. A batch is refused only when the ledger has finally decided every append of it, so it cannot appear or be charged for while that ledger lasts. After a restore, a catalogue that was kept [knows of the refusal](bug-refused-write-after-a-restore.md).
If the catalogue is lost too, the nodes decide. The ledger itself closes a sector whose append it took and then refused. In every other sector no verifier has fetched the batch, its nodes say so, and [the search passes over it](bug-last-write-lost-with-one-disk.md).

That fails if one of the three holders lies that the batch was fetched, and the ledger is lost in the minutes before the other two delete it. The refused write then appears, and is charged for.
The search sees the same when a write was saved and two of its holders lie or have old disks, so to disbelieve the one would lose acknowledged files.
Closing the sectors would help only if the backup too was made within those minutes. It would cost opening fees just when the gateway is short of pads or credit, which is what those refusals mean.
`a_refused_batch_that_no_verifier_fetched_does_not_count_although_one_holder_lies`, in the gateway's `archive/salvage.rs`, shows this, and is expected to fail.
