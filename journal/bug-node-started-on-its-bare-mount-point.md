# A node started empty on its bare mount point

*This page describes the code at b08ee0dd, which has since been removed.* [A later page](bug-container-started-without-its-disk.md) has the rule that replaced it.

**Who found it.** The project's own record [admitted it](bug-hosts-paths-and-mounts.md), and an independent tester, a model, reproduced it.

**How it showed.** A node's `data_dir` was the mount point itself. Started without its disk, it took the folder for a new disk, went unpaid, and refilled onto the file system underneath.

**The cause.** Nothing outside the disk recorded that one had been mounted there.

**The fix.** Whenever the node attaches a disk, it records beside its key where that folder's file system begins. It refuses a folder with no table while no file system begins there. That holds for `extra_disks` too, and while the node runs.
A new disk in the same place is accepted. Recording the device's identity was rejected for that reason.

**The test.** `a_node_whose_folder_is_the_mount_point_does_not_start_without_its_disk`.

**The cost.** There is one new file, and the key's folder must be writable for it, as it is under the packaged unit. The record begins at the first start with the disk mounted.

**A folder that is bound from the same file system.** An independent tester, a model, found that such a mount was never recorded, since it has its parent's device. When it was unmounted, a running node signed for uploads in the folder underneath, and they were hidden once the mount was back.
A mount point now also counts if its inode differs from the one that its parent lists. So a bare one that a service manager binds onto itself still does not.
The test is `a_bare_mount_point_is_told_from_a_folder_of_the_same_file_system_that_was_bound_there`. It costs nothing that we know of. In the tester's script the put now gets 503.
The node still makes a few folders and notes of its own on the bare mount point, but no batch and no table.
