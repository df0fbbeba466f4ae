# `receipts` took two versions for one

**Found by** the project's own reading, when [the command was designed](collecting-receipts.md). If a file was saved again with the same ETag in the same second, the lab kept the first version's receipt, and only the last version is renewed.

**The cause.** S3's listing of files has no versions, so the command compared the ETag and the time, in whole seconds.

**The fix.** The gateway's own listing gives each file's version, and the command compares that. S3's listing of versions would also do, but it grows with every overwrite.

**Test.** `a_later_version_with_the_same_etag_and_second_gets_its_own_receipt`.

**The cost.** A second listing for each run.
