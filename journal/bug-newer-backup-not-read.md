# A newer backup's files were never read if it was restored after an older one

**Who found it.** An independent tester.

**How it showed.** The ledger and the catalogue were lost. The operator restored an older backup and started the gateway. Before its search of the nodes had finished, the operator restored a newer backup, and kept that catalogue.
The gateway then called itself complete, and gave old bytes for a key that was overwritten between the two backups, 404 for a new one, and 200 for a deleted one. It logged no doubt.
The same happened if the operator had ended the first search with `lost_sectors`.

**The cause.** After the first restore, the catalogue's bookmark moved past every sector of the earlier history. Nothing took it back, so the sectors that only the newer backup had were never read.
The search of the nodes passed them over too, because the ledger had them.

**The fix.** The catalogue notes which history of the ledger its bookmark describes. When the first gateway to start finds another, and that is not the first restore, it takes the bookmark back to the start and lists every sector again. At first it also read them all, which [caused another bug](bug-ended-sector-after-second-restore.md). Now it reads those that it cannot show that it has read.
It does not ask which backup is the newer, so the order and the number of restores do not matter. A first restore can only take sectors away, and is handled as before.

- Only a gateway that is starting changes that note. One that runs through a restore has lost its lease, and the next start takes the bookmark back.
- Such a gateway no longer moves the bookmark, closes gaps or searches the nodes. It would have taken a sector that the restore had removed for one that had ended, and so for read.
- A gap that begins where another does is merged with it. A shorter one that was left from the first restore used to swallow the longer one.
- Reading an entry again charges nothing. Either the catalogue still has it, or it has ended, and the usage file has counted it.

**The tests.** In `tests/network/restores.rs` are `a_newer_backup_is_read_although_an_older_one_was_restored_first` and `a_newer_backup_is_read_although_the_operator_gave_up_on_the_search_after_an_older_one`.
The catalogue's tests run on SQLite and on PostgreSQL: `a_second_restore_has_the_sectors_read_that_only_its_backup_has` and `a_gap_that_is_left_from_an_older_backup_does_not_swallow_a_longer_one`.
`an_entry_that_had_ended_is_not_charged_for_again_when_a_restore_brings_it_back` checks the last point, which needed no change.

**The cost.**

- After any restore with a number above 1, the first start asks the ledger about every sector. One that has to be read, and cannot be, gives 503s until it can, or is named in `lost_sectors`.
- A file that had ended since the backup is listed again if its sector is read, until it ends again, as after a rebuild.
- The catalogue's schema has one more step, so gateways that share a catalogue must stop together for this release. On a network that has had a second restore, the first start after the upgrade reads everything once, which also mends a catalogue that this bug has harmed.
- Closing a gap takes one more question to the ledger.

**What the operator gave up stays given up.** If the first search was ended with `lost_sectors`, a kept catalogue gets all that the newer backup has, but does not look on the nodes again for the later writes that it went on without. To have them looked for, empty the catalogue at the second restore.
