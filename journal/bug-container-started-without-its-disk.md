# A node in a container started without its disk

**Who found it.** An independent tester, a model.

**How it showed.** The host's mount point was bound at a volume. When the host had not mounted the disk, the node started empty and refilled onto the host's own file system.

**The cause.** The node [guessed whether a disk was mounted](bug-node-started-on-its-bare-mount-point.md) by comparing a folder's device and inode with its parent's. A volume always differs from its parent. Gateways had the same guess, and a verifier did not check its `data_dir` at all.

| option | why not |
|---|---|
| Refuse every folder that has lost its data | Emptying `data_dir` must count as a lost disk, which is refilled unaided |
| Record the device, or the file system's id | A new disk would need an operator, and device numbers change at a reboot |
| Record the folder's path within its file system | `/disk/data`, bound at `/data`, has the same path as the bare `/data` |

**The fix.** The kernel's table of mounts says where each mount is, and which folder of its file system it shows. A volume shows `/` while the disk is there, and the mount point's path on the host while it is not.
Each role records those two for each folder, and uses a folder with no data only where both are the same. That replaced both guesses. It covers a node's disks, a verifier's two folders, and a gateway's `data_dir`, `shared_dir` and `access_log_dir`.

A container's key is often read-only. An empty folder on a part of a file system is therefore refused if the record cannot be written.

**The tests** are `an_empty_folder_is_used_only_on_the_mount_where_it_last_was` and `a_verifier_does_not_start_on_its_bare_mount_point_either`.

**The cost.** An operator who replaces a disk by a folder of another disk must remove the record, as the error says. The record still begins at the first start.
