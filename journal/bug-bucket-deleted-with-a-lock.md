# A bucket was deleted while a version in it was being locked

**Who found it.** An independent tester, a model.

**How it showed.** `DeleteBucket` got 204, and a compliance lock on a hidden version, sent a moment later, got 200.

**The cause.** Only a write that added a file checked its bucket at its turn.

**The fix.** A change of a lock does so too. It waits for a deletion in flight, and then gets `NoSuchBucket`.

**The test** is `either_a_bucket_is_deleted_or_a_version_in_it_is_locked`, on both databases, with `a_write_rests_on_no_tags_lock_or_bucket_that_has_changed` through S3.

**The cost.** Each change of a lock makes two more reads.
