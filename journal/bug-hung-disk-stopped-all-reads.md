# One hung disk stopped reads from a node's sound disks

**Who found it.** An independent tester, a model.

**How it showed.** Reads of a node's second disk hung. After a lab had asked for a few files there, none could be read from the first disk either.

**The cause.** A read keeps one of the node's few turns until the disk answers. Healing keeps a lock in the same way.

**The fix.** Each piece of a sealed segment is read on a thread of its own, and its caller gives up after 8 s. While two such reads are stuck, the disk's gate fails reads and writes at once, and healing moves its segments to other disks.
Giving up only the turn was rejected, since scrubs, healing and repair would each have needed the same.

**The test.** `a_hung_disk_stops_no_read_of_the_node_s_other_disk`.

**The cost.** A cold read starts a thread for each piece. On a quick disk the pieces double from 128 KiB. This has not been timed.

**What remains.** A write that is already under way when the disk hangs still waits for it. If that is a deletion or a mend, the node's other deletions, scrubs and healing wait too. Reads of masked batches on a hung first disk still keep their turns.
