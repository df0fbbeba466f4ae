# After a long outage and a restore, nodes deleted the last acknowledged write

**Who found it.** An independent tester found it.

**How it showed.** The verifiers died within a slot of saving a batch, in a segment that was still filling in the backup. The ledger was restored more than `trash_windows` later.
All three nodes then deleted the batch, and a file that had got a 200 got a 503 for good.

**The cause.** A node learns that a batch is saved only when it next asks the ledger, so none had marked this one. The restored ledger had the segment sealed without it. A node takes an unmarked batch that is
missing from a sealed segment for one that was refused, and deletes it once it is older than `trash_windows`. This one was that old already, so it went before a gateway could save it again.

**The fix.** In a sector that was opened before the latest restore, such a batch is kept as long as its replica, like the forgotten batches that the node did see saved.
A batch that no verifier has looked at cannot have a receipt, and is still deleted when its signature expires.

**The test.** `a_challenged_batch_that_a_restored_ledger_does_not_have_outlasts_the_trash_period` failed before the fix.

**The cost.** After a restore, batches that really were refused in the week before it are kept too, and so are the pads that mask them. The quotas for unsaved batches bound their size.
