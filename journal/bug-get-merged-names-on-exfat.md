# `get` merged two files on a disk that ignores case

**Found by** an independent tester, a model. A restore of `T.csv` and `t.csv` to exFAT said that both were fetched, and left one.

**The cause.** The second rename replaced the first file.

**The fix.** [Sparing unsaved files](bug-get-destroyed-unsaved-edits.md) already makes the second fail, but with the advice to pass `--accept-changes`, which would merge them after all. So `get` groups the names that differ only in case. For any but the first of a group, it looks for its own draft under the name in capitals, and fails if that is there. Comparing inodes was rejected, since a FUSE driver may give each spelling its own.

**Test.** `get_does_not_merge_two_files_on_a_disk_that_ignores_case`, with a preloaded library in place of the disk.

**The cost.** One more copy of the names in memory. Names that a disk merges for another reason, such as Unicode's normal forms, have only the general guard.
