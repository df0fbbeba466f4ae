# An upload escaped a default lock that was in an unread sector

**Found by** an independent tester, a model.

**How it showed.** A gateway came back from a backup while the entry that turned Object Lock on could not be read. A plain upload got 200 and was never locked. One that asked for a lock got 400, which no client retries.

**The cause.** Settings that might have been replaced were doubted only if they had Object Lock on already.

**The fix.** A request that needs Object Lock gets 503 while it may be on. A file that is saved meanwhile says in its own entry that it awaits a default. Once no gap is left, the job `default_locks` gives it the one that its bucket had, counted from when the file was saved. Refusing plain uploads meanwhile was rejected: any bucket may have an unread default, so one dark sector would stop all writes.

**Tested by** `a_file_gets_the_default_lock_that_was_unread_when_it_was_saved`, in `objects`.

**The cost.** Each such lock costs its tenant as much as an empty file. The file shows no lock until the job has saved it, which it begins within a slot of the last gap's closing.

A second tester saw that a repeated pass put back a governance retention which its lab had removed. It no longer does: `a_late_default_that_was_removed_is_not_put_back`.

## Where the debt is noted

The first fix noted it only in the catalogue, so a second loss or a standby forgot it.

| option | why not, or why |
|---|---|
| In the usage file too | A standby has a file of its own |
| Nowhere: after each rebuild, lock every file that lacks its bucket's default | A file that overlapped the setting of a default rightly has none, and a rebuild would then lock it for years |
| **In the file's entry** | Chosen. It is a lock that is marked as a default and has no retention, so the format is unchanged, and release 0.2 reads it as no lock |

The tests are `a_file_gets_that_default_although_the_catalogue_is_lost_again_first` and `a_file_gets_that_default_although_the_settings_are_changed_first`.

Files that release 0.2 let escape have no such mark, and stay unlocked. So does a file that has waited for over an eighth of a term, if its bucket's settings have been changed since.

For a while a late default [was short by the time that the upload took](bug-late-default-lock-is-short.md).
