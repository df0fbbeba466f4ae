# zarr took a refused deletion for a saved one

**Who found it.** An independent tester.

**How it showed.** With too few nodes up, setting part of a zarr array to its fill value returned with no error, and the array still had the old numbers. `rm` in Python's s3fs did the same.

**The cause.** zarr saves such a chunk by deleting its key, and s3fs sends every deletion as a batch and ignores the errors for single keys. The gateway answered 200 even if every key was refused.

**The fix.** A batch fails as a whole if any key met a 5xx error. It gets 503 if no key was deleted, and 500 otherwise, since a 503 promises that nothing changed. Clients retry both. The access log still has each key's own outcome. A key that fails a condition or a permission is reported in a 200, as in S3.

**The test.** `a_batch_delete_that_the_network_refuses_is_no_success`, and `a_batch_fails_if_a_key_should_be_tried_again_and_is_a_refusal_only_if_none_was_deleted` for the statuses.

**The cost.** A client no longer learns from such an answer which keys were deleted, and sends them all again.
