# One hung disk stopped reads from a node's sound disks

**Who found it.** An independent tester, a model.

**How it showed.** Reads of a node's second disk hung. After a lab had asked for a few files there, none could be read from the first disk either.

**The cause.** A read keeps one of the node's few turns until the disk answers. Healing keeps a lock in the same way.

**The fix.** Each piece of a sealed segment is read on a thread of its own, and its caller gives up after 8 s. While two such reads are stuck, the disk's gate fails reads and writes at once, and healing moves its segments to other disks.
Giving up only the turn was rejected, since scrubs, healing and repair would each have needed the same.

At first that left out masked batches, and writes that were already under way. A mend or a deletion that hung kept the store's lock, and so stopped all healing. Both now run on threads of their own too, and a write is given up after 30 s.
It may still land, so no slot of that disk is written until it has ended. A lock for each disk was rejected, since healing would still have waited for the stuck mend.

**The tests.** `a_hung_disk_stops_no_read_of_the_node_s_other_disk`, `masked_batches_on_a_hung_first_disk_stop_no_read_of_the_second` and `a_segment_is_healed_onto_another_disk_if_its_own_hangs_during_the_mend`.

**The cost.** A cold read starts a thread for each piece. On a quick disk the pieces double from 128 KiB. So does each read of a masked batch and each write of a slot, and a sealed segment is copied once more in memory. This has not been timed.

**What remains.** Calls that only look at a disk, such as asking for its free room, have no timeout.
