# Files from after a backup were lost if the catalogue was lost too

*This page describes the code at b1aef5fb, which has since been removed.*

**Who found it.** We recorded it as what [an earlier fix](bug-files-after-a-backup-unproved.md) left open, and the record names no other finder.

**How it showed.** The ledger was restored from a backup, and the gateway started with an empty or an old catalogue. It did not list the files that were saved after the backup. It served the versions that they had overwritten, and files that had been deleted, with a 200.

**The cause.** A rebuild read only the sectors that the ledger named. The nodes still had the rest, but nothing asked them.

**The fix.** A catalogue that first hears of a restore gets one more [gap](rebuilding-with-gaps.md), which stands for all that the ledger has forgotten. While it is open, the gateway answers 503 to whatever that could change.

1. The gateway asks every node, with the new call `ListForgotten`, what it holds of the gateway's sectors beyond what the ledger says it owes. It also asks the nodes that joined after the backup, if [the verifiers](bug-later-nodes-not-searched.md), its own directory or two other nodes' name them.
2. It reads the directories of those batches, and saves each entry that it lacks again under the same serial. So files, deletions, settings, tags, aborts and renewals keep their order, and nothing is charged twice. An entry on the ledger whose piece was forgotten is saved again too.
3. The gap closes. Once the ledger has everything again, the usage file says so, and later rebuilds do not search.

Nodes keep no certificates, so only their own word says that a batch was saved. This is what a lying node can try:

| a node | why it fails |
|---|---|
| withholds a deletion or an overwrite | Any one of the three holders reveals it, unless it is from [the ledger's last slot](bug-last-write-lost-with-one-disk.md). If [two nodes are silent](bug-two-silent-holders.md), they could be the other two, so the gap stays open |
| invents a name, a version or content | Each record ends with a commitment to those, under a key that follows from the gateway's |
| flips bits in a record's metadata, which that commitment does not cover | An entry counts only if two nodes have the same batch, and no other copy of it says otherwise |
| replays a write that was refused | The same. An entry on one node's word keeps the gap open, since that node may also be the last honest holder |
| lists what does not exist | It counts as one silent node |
| offers a file that was deleted later, once the tombstone has ended | No file that is a term old by the clock is taken [without the operator's word](bug-term-old-files-passed-over.md), and any later tombstone lasts that long |

A catalogue that survives, or an old copy of one, takes nothing from before its own newest entry and its oldest write in flight, since it knows what came of those. Nor does it take [a later write that it has refused](bug-refused-write-after-a-restore.md). It waits for silent nodes like any other, since [another catalogue may have had the key](bug-standby-after-a-restore.md).

**The tests** are in `tests/network/restores.rs`: `a_file_from_after_a_backup_outlasts_the_loss_of_the_catalogue_too`, `a_forgotten_overwrite_gives_an_error_until_its_nodes_vouch_for_it_or_the_operator_does` and `even_a_catalogue_that_is_as_it_was_left_waits_for_silent_nodes_after_a_restore`.
The rules for counting holders have unit tests in `archive/salvage.rs`. No test has a node that forges a record.

**The cost.**

- The first start after a restore reads the end of every forgotten batch. If it finds entries that it lacks, names give 503 until all of those are saved again.
- If two nodes stay silent, as some always do in a large network, or too few agree on an entry, the 503s last until the operator names the gap in `lost_sectors`. The gateway then takes all that it can find, even on one node's word. This applies after every restore, even if the catalogue was kept.
- Nodes must run this build, or they count as silent. The catalogue's schema has one more step, and the usage file one more field.

**What is left.** Nothing records any longer what the lost ledger decided, so two cases cannot be told apart from others:

- A batch that all three nodes took, that a verifier fetched from any of them, and that none saw listed, was either saved in the ledger's last moments or refused. We take it, since the other choice loses an acknowledged file, unless [its sector was closed before the backup](bug-last-write-lost-with-one-disk.md). So a write that was refused that late can appear, and so can one that two nodes conspire to replay.
- If all three holders deny that they have a batch, the gateway does not learn of it.

`a_batch_that_the_lost_ledger_refused_after_three_nodes_took_it_does_not_count` and `a_saved_batch_that_all_its_holders_deny_is_still_in_doubt` show these at the rule that counts holders, and are expected to fail.
