# A default lock that was applied late was too short

**Found by** an independent tester, a model, by reading.

**How it showed.** In a test, a default of three days locked for one day an upload that had taken two.

**The cause.** [The late lock](bug-unread-default-lock.md) counted from the file's date, and [another fix](bug-sync-skipped-an-edit-during-the-upload.md) had made that the start of its upload.

**The fix.** A file that awaits a default, and is dated before it was saved, has the time of its saving among its headers, as one that spans two months does. The lock counts from that. Dating such a file by its saving was rejected, since `sync` would miss edits again.

We also found that a retention which was set before the job had run took the default's place, however short it was. Such a change is now judged against the default that the file is owed.

**The tests** are `a_late_default_counts_from_the_completion_of_a_long_upload` and `a_change_of_retention_that_comes_before_that_default_is_judged_against_it`.

**The cost.** Such a file's entry is about 40 bytes longer.
