# Restoring a newer backup after an older one lost a segment that both had

*This page describes the code at b1aef5fb, which has since been removed.*

**Who found it.** Two independent testers found it, each by restoring two backups in turn.

**How it showed.** An older backup of the ledger had a segment that was still filling, and a newer one had it complete and sealed. After the older had been restored and then the newer, all three holders
failed every challenge, and no repair could get the segment. The ledger recorded it as lost, and after a rebuild of the catalogue its files and all listings got a 503. No disk had failed, and each node still had every byte.

**The cause.** For the older backup, each node sealed the shorter segment in place of the long one, and kept the other batches masked. Nothing led back. A node checked only that it held something in each place that it owed,
and checked its bytes only against its own roots. It also put a segment together from masked batches alone, and the first batches were by then only in the short seal.

**The fix.** Each audit compares what a node holds with the ledger's commitment. Where they differ, the node gets the ledger's data roots and makes each segment that has another root again, from the batches of its
own sealed copy and the masked batches after them, or else from a peer. The new seal is decoded and made durable in a second slot before the old one is freed. Any batch that only the old one has is masked first, and the job that
deletes masked batches cannot run in between. The same cause had these other forms, which are fixed too:

- The newer backup is still waiting for the seal, or for its check. The node gave up a sealed copy only for a shorter one, and never looked at one whose commit the ledger already had.
- The ledger has the short segment as sealed, and the node holds the long one. That takes a third restore, of a backup made between the first two.
- The replica was replaced before its node came back. It is no longer owed, but it may be the last copy, so it is made again too.
- What a node had learned of a tail's batches outlasted a restore, and a cached decode outlasted the segment that it came from.
- A node that lacked a masked batch did not report that if it held any sealed copy, even one without the batch, so its peers would not serve it.

**The tests.** The five tests in `crates/node/tests/running/restores.rs` failed before the fix. The first is `a_segment_that_was_cut_short_is_made_again_for_a_newer_backup_that_has_it_sealed`.
The last two forms in the list were found by reading the code, and have no test of their own.

**The cost.** An audit hashes the roots of all that the node owes. A sealed copy that has rotted is not replaced unless the new one has all of its batches. No format or protocol changed.

## Two smaller remainders

Both were found by reading. After such a restore, a replica failed its challenges until the node's next audit, which could be a window away. A node now audits itself as soon as it sees that the ledger's history has changed.
The test is `a_node_audits_itself_as_soon_as_the_ledger_is_restored`.

A node that was killed between writing the new copy and freeing the old kept both, and deleting the replica freed only the new one. It now frees both. The test is `two_segments_that_claim_one_place_are_both_freed_with_it`.
Until then the old copy takes one slot, since the store cannot tell it from the only copy of something on a disk that was absent.

## What remains

A challenge that comes before the segment has been sealed again still fails, so the replica can lose that window's pay. To pass it, a node would have to keep a seal for every backup that might be restored, or the ledger would have to pay without a proof.
The test is `a_segment_that_was_cut_short_is_proved_before_it_is_made_again`, which is expected to fail.
