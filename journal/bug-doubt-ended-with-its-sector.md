# A deleted file returned once the lost sector with its tombstone had ended

*This page describes the code at b08ee0dd, which has since been removed.* [A later page](complete-or-closed.md) has what replaced it.

**Found by** an independent tester, a model.

**How it showed.** A tombstone's sector was given up, and the file rightly gave 503. That sector ended. A rebuild with an older usage file, or with none, then served the file with a plain 200.

**The cause.** The doubt was only in the catalogue and the usage file. [Without them](bug-tombstone-ended-unseen.md) a rebuild doubts the files whose paid time is over, but this one was still being renewed and charged for. The usage file's copy on the network was saved only every three quarters of a term, and a rebuild took only the totals from it.

**The fix.** The leading gateway saves a new copy as soon as the last one lacks a doubt of files. A rebuild takes the doubts from the newest copy before it answers, and again before it closes a gap that it has served without. If it could not read that copy, it tries again once a window.

Doubting every file whenever the usage file is missing was rejected, since most such rebuilds have lost no sector.

**The test** is `a_doubt_outlasts_both_the_lost_sector_and_the_usage_file`.

**The cost.** Each sector that is given up costs one more small file, at the gateway's expense. A rebuild reads the copy twice.

**What remains.** The doubt is still lost if the catalogue and the usage file are both lost before the new copy is saved, and the sector ends before the next rebuild. `so_does_one_of_which_no_copy_could_be_saved` is expected to fail. If a rebuild finds the copy's entry and then cannot read its bytes, it logs an error and serves without the doubt until it can.
