# A file that had once been doubted was never renewed again

**Found by** an independent tester, a model.

**How it showed.** A standby with no usage file doubted a file in its grace period. The primary came back and renewed it. When the standby took over again it read that renewal, and served and listed the file. But it neither renewed nor kept it, and the file ended while its lab had credit.

**The cause.** Recording a renewal cleared `lapsed`, which for a row in no bucket is the mark of a doubt. The row then looked like the renewal of an unlisted file, and was deleted in time. The same step lifted the doubt however old the renewal was.

**The fix.** A payment leaves [the class](bug-locked-as-its-grace-began.md) as it is. `doubts::lift` then works the class out anew, but only if the file was listed when it was paid for, and is now paid for so long that a rebuild would not doubt it. Lifting the doubt on any renewal was rejected, since an old one would bring a deleted file back. Files with locks follow the same rule.

The review finds the files that 5031f425 left so. If it had deleted the row too, the paid time is the upload's, so the file is doubted again: it is kept, and gives 503 by name until its lab confirms it.

The same reading showed that a bucket was doubted although it listed a certain file, if that file was locked. It no longer is.

**The tests,** in `catalogue/src/tests/classes.rs`: `a_doubted_file_is_kept_until_a_renewal_makes_it_certain_and_then_renewed`, `so_is_one_with_a_lock` and `a_bucket_that_lists_a_certain_locked_file_is_not_doubted`.

**The cost.** A catalogue that has doubts makes one more query for every 64 files that a renewal names.
