# A file escaped a default that was set while its body arrived

**Who found it.** An independent tester, a model.

**How it showed.** The owner set a default and saw that the file was not there. The rest of its body then came, and it was saved with no lock.

**The cause.** A put read the default before its body, and its transaction did not read it again.

**The fix.** The store now applies the default, for puts, copies and completions alike. The intent carries it among its `Premises`, and the write is prepared again if the transaction finds another. Reading it again after the body would only have narrowed the race. Setting a default also waits for the writes that have had their turn, so that none appears after its answer.

**The test** is `a_file_is_prepared_again_if_its_bucket_s_default_has_changed`, on both databases, with `a_write_rests_on_no_tags_lock_or_bucket_that_has_changed` through S3.

**The cost.** Each group of writes makes one more read for each bucket. Setting a default gets 500 if an earlier upload is still in flight after 20 s, although the default is then set.
