# After a restore, files whose replicas had all moved were never proved again

*This page describes the code at b1aef5fb, which has since been removed.*
**Who found it.** Two independent testers, who restored ledgers on networks of real processes. One found the moved replicas, and the other the second restore.

## How it showed

The ledger was backed up, a file's three holders left one by one, and the backup was restored. Three running nodes had sound replicas, but `audit` failed for good, and after a rebuild of the catalogue every older name got a 503.

In a second case a backup was restored, and then a newer one. The nodes had sealed a shared segment as short as the older backup had it, so the newer ledger recorded it as lost. Its files could be read, but `audit` called them lost and nothing saved them again.

## The cause

Repair and rebuilds ask only the holders that the ledger names, and a restored ledger names those of its backup. The gateway saved a file again only if the ledger lacked its batches, and in both cases the ledger had them.

## The fix

The gateway's job `rescue` [saves again what repair cannot reach](bug-partial-survivor-stranded.md#the-first-batches-of-a-segment). After a restore it now also asks for its older sectors that have no passing replica.
For those, and for older sectors with lost segments, it asks all nodes whether one has a replica that the ledger does not list. If so, it reads the sector's files by a search and saves them again.
A node's claim only starts the attempt: every byte is checked against the file's receipt. An ordinary outage finds no such replica, and so costs no second copy.

A rebuild searches the nodes for such sectors too, so it needs no `lost_sectors` for them.

For the second case, a node that has sealed a lost segment under another root than the ledger's is now asked for a file's batches. The file is then `stranded`, and is saved again.

## The tests

`a_file_whose_three_replicas_moved_after_a_backup_is_saved_again_and_found_by_a_rebuild`, in `tests/network/restores.rs`, fails without either the rescue or the rebuild's search.
`a_segment_that_is_sealed_under_another_root_may_be_a_remnant` tests only the choice of nodes in the second case. The tester's two restores were run again, and `audit` then passed.

## Entries that a rebuild read late

A second independent tester lost the catalogue as well. The job then looked through the few entries that were there, and never at the older ones that the rebuild added afterwards, so those files stayed unproved until the gateway was restarted.
It now looks through them all again whenever the catalogue's gaps have changed. The test is `an_old_entry_that_a_rebuild_reads_late_is_rescued_too`.

That still missed an entry which was read while its gap stayed as it was, as happens when another entry in the same segment cannot be read. A developer found this by reading the code.
The catalogue now tells the job the oldest entry that it has newly recorded, and the job looks again from there. The test is `so_is_one_that_is_read_while_its_gap_stays_as_it_was`. It costs one empty write to the catalogue in each window, while anything is lost.

## Nodes that only the gateway knows of

The search began at the restored ledger's nodes. If every node of the backup had since left, nothing led to those that had taken their replicas, and the files were not saved again until those nodes were registered anew.
Writing the test under [What remains](#what-remains) showed this, and that test cannot reach its last step without the fix. The search now also begins at every node in the gateway's own directory.

## Nodes that only the verifiers remember

An independent check found by reading that the gateway's own directory can be lost with its catalogue. Nothing then led to the later nodes, so the files were neither listed nor saved again, and their names gave 503.
The search now also begins at every node that f+1 verifiers [remember](bug-later-nodes-not-searched.md). If fewer than 2f+1 answer, it goes on without those nodes, and asks again in the next window.
The test is `a_file_that_moved_to_nodes_which_only_the_verifiers_remember_is_saved_again`, which fails without the fix.
While an older sector is unproved, or an entry has yet to be saved again, this costs a copy of each verifier's directory in every window, and 15 s if a verifier hangs.

## The cost

Verifiers answer one more question, `ledger/unproved/1`. After a restore, and while any sector is under-replicated, each leading gateway has them look through all the older sectors once a window.
The gateway calls every node about at most 256 sectors in a window, and pays for the new copies.

## What remains

The ledger never learns of the moved replicas, so the old sector counts as `under_replicated` until it ends, and a rebuild needs one of those replicas or else `lost_sectors`.
The test is `restores::a_rebuild_does_without_a_moved_sector_whose_files_were_all_saved_again`, which is expected to fail.

We considered noting in the usage file that the sector's files were saved again, so that a rebuild could skip it. A catalogue that skips it does not know of the copies in it, which anyone may renew, so a deleted file could return once a replica was read again.
Never reading it would avoid that, but would hide the last copy of a file whose new replicas are lost. Either trades an error for a wrong answer, so the choice stays with the operator.

We looked again at never reading it unless the operator has named a lost sector, which answers both objections. We did not build it, because the note that all its files were saved again does not stay true.

- When a file's new copy ends, the gateway moves the file to any other copy that the ledger still has, which may be the one in the old sector.
- The job does not save again the parts of an unfinished upload, so a completion could rest on the old sector if its first holders returned.
- A second restore can take the new copies away and leave the old sector.

In each case the note would have to be withdrawn first, in a file that is outside the catalogue's transactions and is itself restored from backups. An outdated note would give a 404 for a saved file, where there is now a 503 that names the sector.
To repair the sector itself, the ledger would have to take on a replica that it never assigned, which none of its rules allows.

[The node's half](bug-newer-backup-lost-a-segment.md) of the second case has its own page. While a segment is listed as lost, a rebuild still waits for it, until its sector is named in `lost_sectors`.
