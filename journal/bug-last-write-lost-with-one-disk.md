# After a restore, the last acknowledged write was dropped if one of its nodes had lost its disk

*This page describes the code at b1aef5fb, which has since been removed.*

**Who found it.** An independent tester found it in 6f06f79.

**How it showed.** The verifiers died within a slot of acknowledging an overwrite, so none of its three nodes had yet seen the ledger list it. One of them came back with an empty disk, the catalogue was lost, and the ledger was restored.
The gateway served the older version with a 200, although two running nodes had the newer one.

**The cause.** The [search of the nodes](bug-restore-and-lost-catalogue.md) concluded that a batch was never saved if fewer than three nodes had it, none had seen it listed, and every node had answered. It took a node's not listing a batch for that node's never having had it.

**The fix.** Such a batch is now doubtful, which keeps the gap open, so the gateway answers 503. If the operator names the gap in `lost_sectors`, the batch is taken.

That alone would hold up most restores under load, since a ledger that dies leaves batches that were challenged at only some of their nodes. But no batch is saved unless it is challenged at all three, and a node knows which of its batches never were.
It now lists those, and remembers the last 4,096 that it has deleted. A batch counts as unsaved only if a node denies it in this way.

**The tests** are `a_holder_that_has_lost_its_disk_does_not_deny_a_batch` in the gateway's `archive/salvage.rs`, and `a_batch_is_denied_after_its_deletion_too_but_never_once_it_was_challenged` in the node's `masked/mod.rs`.

**The cost.** The call's version went up, and a node that lacks it counts as silent. A node's memory of denials does not outlast a restart, which led to the next bug.

**A regression, and its fix.** An independent tester found that at first this held even for a write that was refused before the backup. Two nodes had taken it and were then restarted, so nobody denied it. Every older name gave 503, and naming the gap served the refused bytes.

The restored ledger knows which sectors were closed or gone in its backup. Nothing was saved in those afterwards, so whatever was saved in them is on the ledger, where a rebuild finds it. The search now asks, and passes over a batch in such a sector unless some node saw it listed.
That the ledger merely lacks a batch still shows nothing, so one in a sector that was open at the backup, or was opened later, is judged as before. This costs one more question, `ledger/closed-at-backup/1`, which the verifiers must know for a search to finish. The ledger's state and rules are unchanged.
The tests are `a_batch_that_nobody_saw_listed_does_not_count_in_a_sector_that_was_closed_at_the_backup` in `archive/salvage.rs`, and the ledger's `only_a_sector_that_could_take_no_more_by_then_was_closed_at_the_backup`.

That was not enough for the tester's case, in which the sector stayed open. So a gateway that refuses a batch because too few nodes are up now closes the sectors to which it had sent it. All are idle then, and have a node down.
Each such sector costs the fee for opening another, and the unused end of its last segment. The test is the planner's `a_batch_that_is_refused_for_want_of_nodes_closes_the_sector_that_it_was_sent_to`.

**Nodes that restarted.** A sector was not closed in the backup if the refusal came later. In such a sector, a refused batch on two restarted nodes still looked like a saved one whose third node had lost its disk.
The gateway answered 503, and served the refused bytes once the operator named the gap.

No batch is saved until verifiers have fetched it whole from each of its nodes, and a node now keeps on disk whether any has. Each empty file that is made ready for a batch comes with a marker, `NAME.unchecked`.
The node removes the marker, and syncs the folder, before it first gives the batch to a verifier. A marker that is lost only brings back the doubt, and an earlier build deletes them all as it starts, so going back and forth is safe.

A disk that was copied just before the check has the marker too, so one node's marker denies nothing. The search passes over a batch only if **every** node that lists it says that it is unchecked, and otherwise counts holders as before.
If that is one node, [fewer than two others may be silent](bug-two-silent-holders.md).
The same rule keeps out a write that all three nodes took, if no verifier fetched it from any.

The tests are `restores::a_refused_write_that_two_nodes_took_before_they_restarted_does_not_hold_up_a_restore`, the node's `a_restart_does_not_make_a_node_forget_which_batches_no_verifier_has_fetched`,
and in `archive/salvage.rs` `a_batch_that_was_refused_after_the_backup_does_not_count_although_its_two_nodes_restarted` and `a_disk_from_before_the_check_does_not_deny_a_batch`.

This costs each node one sync of a folder for each batch, for which the receipt waits. It is not in the timed challenge. For 80 small uploads in turn to three nodes on ext4, the median was 45 to 54 ms in three runs with it and 52 to 60 ms without, so the cost was below the noise on that virtual disk. The call is now `node/forgotten/3`, so nodes of earlier builds count as silent in a search.
A batch that was taken under an earlier build has no marker, and is judged as before.

**What is left.** A batch is checked only after all three nodes have taken it. If it was refused after a verifier had fetched it, and its third node then lost its disk, what survives is just what a saved batch would leave. The gateway answers 503, and takes the batch if the operator names the gap.
That is the [known case](bug-restore-and-lost-catalogue.md) of a write that was refused after three nodes had taken it.

One node that lies can still hide a write from the ledger's last slot, by saying that it was never challenged. An honest node says just the same when the verifiers die in the middle of a challenge, and nothing that survives tells the two apart.
To disbelieve it would make the operator take every such batch, refused ones too. `a_batch_that_was_saved_at_the_last_moment_is_in_doubt_although_a_liar_denies_it` shows this, and is expected to fail.
