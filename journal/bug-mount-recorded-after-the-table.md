# A node made its table before it recorded its disk's mount

**Who found it.** CI, in which `a_node_whose_folder_is_the_mount_point_does_not_start_without_its_disk` failed once.

**How it showed.** That test kills a node as soon as its table appears on a new disk, and then starts it without the disk. CI kept no message.
With 100 ms added to each sync of that disk, the test failed three times of three, because the node started on the bare mount point. A shortage of CPU alone did not fail it, in nine runs.

**The cause.** A node [records where its disks are mounted](bug-node-started-on-its-bare-mount-point.md). It did so only after it had made, synced and read the table, so a kill in between left the disk unrecorded.
A new disk held no data yet. But a folder that had been copied to a new mount did, and a full table takes seconds to read.

**The fix.** The node records the mount as soon as it has claimed the folder, before it opens the table. A gateway already records each of its folders before it writes there.

**The test.** `nor_does_one_that_was_killed_while_it_first_opened_that_disk` holds the node just after it has made its table, and kills it there. It fails without the fix.
The older test now passes three times of three with the slow syncs.

**The cost.** We know of none. The same record is written a little earlier.
