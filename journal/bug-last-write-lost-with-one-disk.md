# After a restore, the last acknowledged write was dropped if one of its nodes had lost its disk

**Who found it.** An independent tester found it in 6f06f79.

**How it showed.** The verifiers died within a slot of acknowledging an overwrite, so none of its three nodes had yet seen the ledger list it. One of them came back with an empty disk, the catalogue was lost, and the ledger was restored.
The gateway served the older version with a 200, although two running nodes had the newer one.

**The cause.** The [search of the nodes](bug-restore-and-lost-catalogue.md) concluded that a batch was never saved if fewer than three nodes had it, none had seen it listed, and every node had answered. It took a node's not listing a batch for that node's never having had it.

**The fix.** Such a batch is now doubtful, which keeps the gap open, so the gateway answers 503. If the operator names the gap in `lost_sectors`, the batch is taken.

That alone would hold up most restores under load, since a ledger that dies leaves batches that were challenged at only some of their nodes. But no batch is saved unless it is challenged at all three, and a node knows which of its batches never were.
It now lists those, and remembers the last 4,096 that it has deleted. A batch counts as unsaved only if a node denies it in this way.

**The tests** are `a_holder_that_has_lost_its_disk_does_not_deny_a_batch` in the gateway's `archive/salvage.rs`, and `a_batch_is_denied_after_its_deletion_too_but_never_once_it_was_challenged` in the node's `masked/mod.rs`.

**The cost.** The call is now `node/forgotten/2`, and a node that lacks it counts as silent. A node's memory of denials does not outlast a restart.
So if nodes were restarted in the middle of an upload that the catalogue knows nothing of, or that was still in flight, and its sector was not closed before the backup, the 503s may last until the operator names the gap. That write then appears, although it was never acknowledged.

**A regression, and its fix.** An independent tester found that at first this held even for a write that was refused before the backup. Two nodes had taken it and were then restarted, so nobody denied it. Every older name gave 503, and naming the gap served the refused bytes.

The restored ledger knows which sectors were closed or gone in its backup. Nothing was saved in those afterwards, so whatever was saved in them is on the ledger, where a rebuild finds it. The search now asks, and passes over a batch in such a sector unless some node saw it listed.
That the ledger merely lacks a batch still shows nothing, so one in a sector that was open at the backup, or was opened later, is judged as before. This costs one more question, `ledger/closed-at-backup/1`, which the verifiers must know for a search to finish. The ledger's state and rules are unchanged.
The tests are `a_batch_that_nobody_saw_listed_does_not_count_in_a_sector_that_was_closed_at_the_backup` in `archive/salvage.rs`, and the ledger's `only_a_sector_that_could_take_no_more_by_then_was_closed_at_the_backup`.

That was not enough for the tester's case, in which the sector stayed open. So a gateway that refuses a batch because too few nodes are up now closes the sectors to which it had sent it. All are idle then, and have a node down.
Each such sector costs the fee for opening another, and the unused end of its last segment. The test is the planner's `a_batch_that_is_refused_for_want_of_nodes_closes_the_sector_that_it_was_sent_to`.

**What is left.** A sector was not closed in the backup if the refusal came later, and may not have been if it had another reason. In such a sector, a refused batch on two restarted nodes looks just like a saved one whose third node has lost its disk, and we prefer the 503.
`a_batch_that_was_refused_after_the_backup_does_not_count_although_its_two_nodes_restarted` shows this, and is expected to fail. Nodes could record each challenge on disk, but a disk from just before the challenge would then deny a saved batch.

One node that lies can still hide a write from the ledger's last slot, by saying that it was never challenged. An honest node says just the same when the verifiers die in the middle of a challenge, and nothing that survives tells the two apart.
To disbelieve it would make the operator take every such batch, refused ones too. `a_batch_that_was_saved_at_the_last_moment_is_in_doubt_although_a_liar_denies_it` shows this, and is expected to fail.
