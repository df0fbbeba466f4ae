# A node did not start while an extra disk hung

**Who found it.** An independent tester, a model.

**How it showed.** A node was restarted while an empty extra disk hung. It never listened and logged no reason, so the last copies on its sound disk could not be read.

**The cause.** The start read every disk's table first, with no timeout.

**The fix.** An extra disk is read on a thread of its own, which holds no lock. After 15 s the node logs that, goes on as if the disk were absent, and takes it up whenever the thread ends.
A timeout for each call was rejected, since opening a disk makes a dozen kinds.

**The test.** `a_node_starts_and_serves_beside_a_disk_that_hangs`.

**The cost.** A disk's records are held in memory twice for a moment. Each hung disk delays the start by 15 s.
