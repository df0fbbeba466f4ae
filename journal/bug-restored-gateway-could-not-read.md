# Just after a restore, a gateway could not read files from after the backup

**Who found it.** An independent check of the promises found it.

**How it showed.** In the `restore` scenario of [the check of the promises](promise-check.md), 4 of 20 such files gave a 503 or a broken download until the gateway had saved them again.

**Cause.** Their sector was opened after the backup, so the restored ledger could not say where it was. Only a read-only gateway, and the job that saves such files again, asked the nodes instead.

**Fix.** While any entry may be missing from a restored ledger, a read or a copy at any gateway may search the nodes that the file's receipt names. The bytes are checked against the receipt, as ever.

**Test.** `restores::a_file_from_after_a_backup_can_be_read_before_it_is_saved_again`.

**Cost.** On a network that has been restored, each read makes one more query of the catalogue. Until the files are saved again, a read that fails also searches the nodes, so its error comes later.
