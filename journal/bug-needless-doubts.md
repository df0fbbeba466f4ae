# A rebuild doubted files although every tombstone had been kept

**The problem.** `keeping::files_and_deletions_are_kept_while_nothing_can_be_saved_and_files_are_charged_for_later` failed now and then, and `eclipses` failed with seed 112950152. In both, a rebuild [doubted](bug-tombstone-ended-unseen.md) live files, which then gave 503 and were not charged for.

**The cause.** A gateway keeps a tombstone in two ways: it saves it again, or it renews its sector. The date in the usage file counted only the first.

- While nothing could be saved, the date moved only if the job that saves tombstones happened to run in the same window as the renewal, and after it. That was the chance in the test.
- While a sector was unread, the file was not written at all.
- Several jobs read and wrote the file with no lock, so one could put back an older date. That was found by reading, and not seen.

| option | why not, or why |
|---|---|
| Write the new date after each renewal | A crash between the two leaves a date that is too early |
| Write it before | A crash between the two leaves a date that is false, and a deleted file can return |
| List the tombstones that are near their end, and look for them in the rebuild | It is exact, but the list can have millions of rows, and nothing could be served until every sector had been read |
| **List the sectors that are about to be renewed, and let the rebuild ask the ledger** | Chosen. A sector that has ended never returns, so one that is still there was kept, whoever renewed it and wherever a crash fell |

While a sector is unread, the gateway lists every sector that is near its end. Such a list says nothing of sectors that ended before it was made. So the gateway first applies a rebuild's test to the previous list, and records a doubt if that fails. It does the same when it starts with unread sectors, where it used to doubt nothing.

## What remains

A gateway may die after it has saved a tombstone again, and before it has written that down. If no gateway then runs until the first copy has ended, which is normally six months later, and the catalogue is lost too, the rebuild doubts files needlessly. That errs towards an error, and loses nothing.
The rebuild finds the new copies, but only the gateway that made them knew that they were all that were due. `a_rebuild_doubts_no_entry_that_was_saved_again_just_before_a_crash` is expected to fail.
