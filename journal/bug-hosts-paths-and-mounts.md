# Hosts, paths and disks that cannot work

Three mistakes of an operator were taken in silence. Each was reproduced on b1aef5fb.

- `layout write` put `127.0.0.2:7000:24500` and `127.0.0.2 :24500` into a genesis, which is pinned by its checksum.
- `--dir=~/net`, or `data_dir = "~/data"` in a file, made a folder called `~`.
- A node whose disk was not mounted made its folder on the root disk, started empty, and went unpaid.

## Hosts

A host is now a type that checks itself as the file is read, before any key is made. Spaces and capitals are normalised, since two spellings of one host would be given the same ports. A port, an IPv6 address, a wildcard and a number that is no address are refused. IPv6 is refused because a laid-out role listens on `0.0.0.0`.

## The tilde

| option | |
|---|---|
| expand it | A service has another home folder than the person who wrote its file. And a node that has been running with a folder called `~` would start empty somewhere else. |
| **refuse it** | One check in the reader of configuration files and one over the parsed arguments cover every path, later ones too. |

## The disk

A new disk and one that is not mounted both lack the node's folder, and the first must still be refilled unaided.

| option | |
|---|---|
| record the disk beside the key | The systemd unit makes `/etc` read-only, and a node that is upgraded has no record. |
| read `/etc/fstab` | It misses mount units and disks that are mounted by hand. |
| never make the folder | A new disk would need an operator. |
| **make it only where a disk is plainly there** | That is a mount point other than the root, or the folder with the node's key, as on a devnet. It needs no state. |

This cannot help a node whose `data_dir` is the mount point itself, which exists and is empty in both cases. So `node init` now puts the folder inside a mount point that it is given.

The first version also took a file in the way for a missing disk, and gave the wrong advice. The test of operators' slips caught it.

    cargo xtask test nobody_can_call a_tilde_that_no_shell bare_mount_point
