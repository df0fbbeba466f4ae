# A gateway started on the bare mount point of its `data_dir`

**Who found it.** A model, which looked for [a node's mistake](bug-node-started-on-its-bare-mount-point.md) in the other roles.

**How it showed.** A gateway that started before its `data_dir` was mounted took the folder for a new disk. A lone gateway keeps its spool there, so the parts that it acknowledged would be out of reach once the disk was mounted. Saved files were safe, since it rebuilt its catalogue.

**The cause.** It recorded only where `shared_dir` was mounted.

**The fix.** It also records where `data_dir` is mounted, beside its key, with the code that nodes use. It exits if the folder has no spool and nothing is mounted there. So bind mounts count too, for both folders.

**The test.** `a_gateway_does_not_start_on_its_bare_mount_point_either`.

**The cost.** There is one more small file. An operator who gives up such a disk and mounts no other must remove that file, as the error says.

**What it does not cover.** The record begins at the first start with the disk mounted, and needs a key's folder that can be written. A `spool` folder that is a mount point of its own is not recorded.
