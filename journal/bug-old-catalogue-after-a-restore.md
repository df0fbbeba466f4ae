# After a restore, an old catalogue preferred a file's forgotten copy to the proved one

*This page describes the code at b1aef5fb, which has since been removed.*

**Who found it.** An independent tester, who ran the guides' procedures one after another on a network of real processes. The other cases below were found by reading.

**How it showed.** Files were saved after a backup of the ledger, and the catalogue was copied. The backup was restored, and the gateway saved the files again. Later their first nodes left, and the gateway's disk was replaced by the copy.
From then on the files gave 503, although each had three proved replicas. Those replicas were not renewed either, so they would have ended. A cold standby's catalogue is in the same state as such a copy.

**The cause.** Of two copies of one write, the catalogue chose the one whose certificate ended later, unless the first was already marked as lost. An old catalogue reads the second copy when it starts, before it has marked anything.
A restore sets the windows back, so the second copy ends sooner, and the forgotten one was kept. The job `restore` then looked at no other copy, and tried for ever to read the forgotten one. If it could, the gateway paid for a third.

**The fix.**

- A copy from after the last restore replaces one from before it that has yet to be checked, whichever ends later. That holds for files, parts of uploads and deletions. It is then renewed as far as its tenant has paid.
- A bucket's own entry, or its settings, also moves to the copy that was saved again. Even a catalogue that had been kept used to stay on the forgotten one, and so renewed the wrong sector when there was no room to save the entry again.
- The catalogue keeps every copy of a file or part, including those that a restore has taken away, since the next restore may bring them back. Before the job `restore` saves a file again, it looks among them for one that is being proved and can be read.
  That covers two restores in a row, and mends a catalogue that the bug has already harmed.
- When a file's copy ends, the file does not move to one that a restore has cut out of a sector which the ledger still has.
- A receipt that was waiting for its seal no longer moves a file back to a copy that it has left meanwhile.

One related case needs no restore. An old catalogue knew a copy that had ended, and the file's other copy was in a sector that could not be read yet. The gateway turned the file into a deletion, and ignored the other copy once that was read.
It now gives up no file while an unread sector may hold a copy of it.

**The tests.** On real processes they are `restores::an_old_catalogue_serves_the_copy_that_was_saved_again_after_one_restore_or_two`, `restores::a_file_does_not_outlast_its_term_on_a_copy_that_a_restore_has_cut_off` and `endings::a_file_is_not_given_up_while_an_unread_sector_may_hold_another_copy`.
The catalogue's are `a_copy_from_after_a_restore_replaces_one_in_doubt_although_it_ends_sooner` and `a_late_seal_does_not_move_a_file_back_to_its_other_copy`.

**The cost.** No format or protocol changed. The catalogue keeps two more claims for each file that was saved again, until that file ends.
While a catalogue is incomplete, a request for a version that has ended gets a 503 and not a 404. If the operator allows stale answers, such a file is still listed.
