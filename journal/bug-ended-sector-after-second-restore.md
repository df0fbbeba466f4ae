# After a second restore, a sector that had ended made every name give 503

**Who found it.** An independent tester, while attacking [the fix for a newer backup](bug-newer-backup-not-read.md), which caused it. No release had it.

**How it showed.** The ledger was restored with a number above 1, and the catalogue was intact. A sector's term had ended since the backup, as it has for nearly any backup of a network that is older than one term.
The gateway answered 503 for every name. That did not stop when the sector's last window came round again. No answer was wrong, and nothing was lost.

**The cause.** After such a restore the gateway forgot what it had read, and read every sector again. The restored ledger listed the ended sector, but the nodes had deleted it. So it became a gap that nobody could fill, and a gap may hold any name.

**The fix.** The gateway still lists every sector again, but reads only what it cannot show that it has read. A sector grows only in the history of the ledger that opened it, and a backup has a prefix of it or nothing. The catalogue keeps two records.

- When a history ends, it keeps that history's bookmark, and counts the gaps that are left as unread. For the sectors of that history, this holds whichever backup is restored later.
- When it reads a sector in a later history, it notes the number of segments and their root. A later backup with the same root, or with fewer segments, has nothing new. Otherwise the sector is read from the last of those segments on.
  The note is dropped if the sector was given up, if an entry was passed over for want of a piece, or if it still has a gap at the next restore.

A gateway that runs through a restore no longer moves the bookmark, which would then have described two histories.

**The tests.** `a_sector_that_has_ended_since_the_backup_holds_up_no_name_after_a_second_restore` in `tests/network/restores.rs` fails without the fix.
`what_was_read_in_a_sectors_own_history_is_not_read_again_after_any_restore` and `what_was_read_from_one_backup_counts_only_as_far_as_that_backup_had_it` check the two records, on SQLite and on PostgreSQL. The tests of the earlier fix are unchanged.

**The cost.**

- The catalogue's schema has one more step. The catalogue keeps one row for each restore, and one for each sector that it has read in a later history than the sector's own.
- Moving the bookmark takes one more question to the ledger.

## What remains

A catalogue that cannot show that it has read an ended sector still gives 503s for older names, until the sector is named in `lost_sectors`.
That is so for an empty catalogue, after a first restore too, and for one that was rebuilt in a later history than the sector's, after the sector had ended. It is also so for a catalogue that went through a restore under an earlier release, for the sectors from before that restore.
`nor_does_it_if_the_catalogue_is_lost_too` in `tests/network/restores.rs` showed it, and went when [restores stopped rolling the ledger back](no-rollback.md).

It does not pass with time. While there is a gap, the job `unread_files` renews every sector, this one too, at the gateway's expense. We considered three remedies, and built none.

- The gateway could let the sector end again. But anyone may have renewed it after the backup, and its nodes may only be down. Its files and tombstones would then be lost without a word.
- It could believe three holders that say that they lack it. They say the same if the sector was renewed and then moved to nodes that are down, or if its disks failed.
- Nodes could keep the ledger's certified word that the sector had ended, and show it. That would be sound, but needs a new call and a record of every sector that a node has ever deleted.

So the operator decides. The log names each such sector. Bring back every node first, since what an unread sector holds is given up with it.
