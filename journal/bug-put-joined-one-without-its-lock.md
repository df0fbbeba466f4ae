# A put joined an earlier one that lacked its lock

**Who found it.** An independent tester, a model.

**How it showed.** A client hung up on a put. The lab then removed the file's hold, or set a default, and sent the file again. That got 200, and nothing was locked.

**The cause.** For a minute the second put was taken for a retry. Only a change of tags prevented that.

**The fix.** A change of the lock prevents it too, and the bucket's default is part of what a put and its retry must have in common.

**The test** is `a_write_does_not_join_one_whose_lock_has_changed_since`, on both databases, with `a_write_rests_on_no_tags_lock_or_bucket_that_has_changed` through S3.

**The cost.** Such a put makes a new version, at the price of a copy.
