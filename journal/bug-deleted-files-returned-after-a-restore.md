# Deleted files came back after a restore of the ledger and a rebuild

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A file was deleted after the ledger's backup. After the restore it was deleted again, as the guide said, with a 204, and the next rebuild listed it. A file that was deleted long before the backup also came back, if its deletion had been saved again since.

**The cause.** The catalogue still had the deletion, so the second delete saved nothing. And a restore did not reset the dates until which deletions were known to last.

**The fix.** A gateway now notices a restore before it takes any write. Every burial is then due to be looked at. Every deletion that lies in a sector which the ledger lacks, or in the last segment of any sector from before the restore, is saved again under its own serial.
The last segment counts because a sector that was open in the backup is on the ledger, but lacks its later batches. Until a key's deletion is known to be on the ledger, a delete of that key saves a new one, and a delete by version id gets a 503.

**The tests** are `after_a_restore_every_burial_is_due_and_a_second_delete_is_saved` and `files_and_deletions_from_after_a_backup_are_saved_again_at_no_charge`.

**The cost.** After a restore the gateway saves some deletions that the ledger did have. A start needs one more answer from the verifiers.
