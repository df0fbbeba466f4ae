# `receipts --data` passed bytes that were saved nowhere

**Found by** an independent tester, a model. A lab moved a folder of corrected files into place. `aws s3 sync` sent nothing, since the sizes matched and the files were old, and `receipts --data` said that it had checked them.

**The cause.** A copy counted as compared if its ctime was older than its receipt's file. Moving a folder changes no ctime in it, and a receipt that `get` had kept vouched for any older file at all.

**The fix.** It reads the bytes on every run, as `put` does. Recording the inode and ctime of what was compared was rejected. A write to a mapped page can change neither, FAT and some network disks invent both, and a lab deletes its own copy on this command's word.

**Test.** `collecting_compares_a_folder_that_was_moved_into_place`.

**The cost.** A nightly run reads all of `--data`, where it used to read only what was new. It makes no more requests. The guide's time for a second run no longer holds, and was removed.
