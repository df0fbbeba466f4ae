# An `rm` that was interrupted during `renew` was never recorded

**Who found it.** An independent tester, a model, under a random load that killed `rm`.

**How it showed.** `rm` marked a file's receipt as `.deleting`. `renew` then saved a new version, the deletion hid that one, and its answer was lost. Audits called the file missing, and a restore brought it back with no warning, even after a second `rm`.

**The cause.** Only the receipt with the highest version was asked for a `.deleting` mark. [The earlier fix](bug-rm-beside-renew.md) ran only in an `rm` that got its answer.

**The fix.** The marks of earlier versions count too, unless their receipts are for other bytes. The id alone is not enough, since the file may have been saved again after that `rm`, and then removed by someone else. So the command lists the file's versions, and records the deletion only if the first tombstone after the marked version is above the last receipt.
It also marks the version that this tombstone hides, whose receipt may still be on its way. A `put` removes the marks from before it began, so that a gateway cannot use an old id against the new version. Until a mark is settled, a restore warns of it.

A second model, reading this fix, found that `rm` removed the id as soon as it had its answer, although it marks the hidden versions only after its last file. The id now stays until then.

**An option that was dropped.** `renew` could copy the mark to its new receipt. But `rm -r` may make the mark long after it has read the folder, when `renew` is over.

**The tests** are `an_interrupted_rm_is_recorded_for_a_version_that_a_renewal_made_meanwhile`, `an_rm_that_is_interrupted_after_its_answer_is_recorded_for_a_renewed_version` and `an_interrupted_rm_does_not_excuse_the_removal_of_a_file_that_was_saved_after_it`.

**The cost.** After an interrupted `rm`, the next command makes two requests for each file that it had deleted, once. `put` and a restore look for a mark beside each of a file's receipts.
The order of versions is the gateway's word. So if another tool saves the same bytes again before the lab's `rm` of them is settled, a dishonest gateway can pass off their removal as that `rm`.
If the version that overtook the `rm` has other bytes, the lab may want it, so it is still named as missing, and restored.
