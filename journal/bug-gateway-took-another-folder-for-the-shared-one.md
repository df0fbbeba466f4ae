# A gateway took a copy, or a bare mount point, for a shared folder

**Found by** an independent tester, a model.

**How it showed.** One of two gateways was restarted on a copy of the tenants' folder, and a key that was then revoked went on working there.
In another run a gateway started before its `shared_dir` was mounted. It acknowledged a part, which was gone once the folder had been mounted.

**The cause.** Gateways compared ids that were written into the folders once, and so were copied with them. And the first gateway to start had nobody to compare with.

**The fix.** Each start writes new ids, and running gateways read them four times a second and tell the catalogue. So a newcomer is let in only once another gateway has read what it wrote.
A gateway also records in its `data_dir` where `shared_dir` was mounted, as a node does for its disks. It exits if the folder is unused and nothing is mounted there.
Keeping the folder's id in the catalogue was rejected: an SQLite catalogue is in that folder, and a folder that was really lost would need a step by hand.

**The test** is `so_is_one_that_has_a_copy_of_the_tenants_folder_or_a_bare_mount_point`.

**The cost.** Gateways that share a catalogue read two small files four times a second.

**What it does not cover.** A gateway with a new `data_dir` has no record of the mount, and is kept out only if another is running.
