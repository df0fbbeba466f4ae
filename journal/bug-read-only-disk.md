# A node could not start on a read-only disk, and went on offering its room

**Who found it.** An independent tester asked what happens when a node's file system turns read-only, as ext4 does after an error. Our tests then showed these faults.

**How it showed.** A node that kept running went on proving and serving, and signed for nothing that it could not write. But it went on offering its room and its pads, so new sectors and repairs were sent to it, only to fail.
A node that was restarted did not start at all, although it might hold the last copy.

**The cause.** The node learned of a bad disk only when a write of a sealed segment failed, and forgot that after 30 s. At the start it opened its table for writing and synced its folders, and took a failure of either as fatal.
It also took a masked batch that it could not sync for a damaged one.

**The fix.** Once a slot, the node opens each disk's table for writing. If the file system refuses that as read-only, the disk offers no room, and if it is the first disk the node lends no pads and masks nothing. That ends with the first look that succeeds.
A node now starts on such a disk, and serves and proves what is there. A record that it finds there may be in the page cache alone, so it commits no seal or repair that rests on one until the disk has been synced.

**The tests.** `a_node_whose_disk_turns_read_only_offers_nothing_keeps_proving_and_recovers` and `a_last_holder_that_is_restarted_on_a_read_only_disk_serves_what_it_has`, which both fail without the fix.
The second test deletes the masked batches of its sealed file, which the node may not yet have done, so that only the sealed copy can serve it.
They run real processes, with a preloaded library that refuses writes and syncs. We have not tried a real file system that has met an error.

**The cost.** One more `open` for each disk in each slot.

**What it cannot do.** A tail that has no writable disk cannot be sealed. It is still served, and its replica is overdue and is replaced [like any other that is not sealed](bug-unsealed-tail-forfeits.md).
