# After a restore, files from after the backup were never proved again

**Who found it.** An independent review of f3a18aa reported it as a bug, but the guide already admitted it, and the record does not say who first saw it.

**How it showed.** The gateway still listed such a file, and the nodes still had its bytes, but the ledger neither challenged nor repaired it. A rebuild lost its name. Each lab had to fetch it by its receipt and save it again.

**The cause.** Nothing saved it again.

**The fix.** The check that follows a restore notes each file or saved part that the ledger may lack, in the table `lost_entries`. The job `restore` asks the ledger about each, as `audit` does. If it is not there, the job reads it from the nodes, compares each part's checksum, and saves it again with the same label.
So it keeps its version id, its time and its place in the order, and nobody is charged. Recording the new copy replaces the old receipt and ends the row in one transaction. A file that cannot be read is tried again in every window, and holds up no other.

**The tests** are `files_and_deletions_from_after_a_backup_are_saved_again_at_no_charge` and the test in `backups`, which now expects `audit` to pass without the lab's help.

**The cost.** The gateway pays for those files again, from the balance that the restore gave back. A receipt that a lab kept still reads the old bytes, but only the new one is proved.

If the catalogue is lost too, the gateway [searches the nodes](bug-restore-and-lost-catalogue.md) for those files.
