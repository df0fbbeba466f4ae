# After an interrupted `rm -r` and its rerun, a restore brought files back

**Found by** an independent tester, a model. About 127 of 400 deleted files returned, each with a warning that the `rm` had never finished.

**The cause.** The second `rm` went through the listed files only. Those that the first had deleted without hearing an answer were not listed, so their `.deleting` marks stayed.

**The fix.** `rm` first looks for the ids of such marks among the tombstones, even if nothing is left to delete. It fails if it cannot find out.

**Test.** `a_second_rm_records_what_an_interrupted_one_deleted`.

**The cost.** One request for each such mark, and one more sync of the receipts' disk.
