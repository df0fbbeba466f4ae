# A presigned upload link removed a legal hold

**Who found it.** An independent tester, a model.

**How it showed.** The holder of one of boto3's default upload links added `&legal-hold` or `&retention`, and so removed a hold and set a lock of 100 years.

**The cause.** SigV2 signs only the parameters on a list that is older than Object Lock. The gateway refused that signature for its own additions, but not for S3's newer operations.

**The fix.** `older::is_stretched` allows it only for an operation whose parameters in the grammar's table are all signed. So a new operation is refused unless the signature covers it.

**The test** is `a_presigned_url_allows_only_the_operation_that_was_signed`. For both signatures it makes a link for each S3 operation in that table, and adds or removes each selector that the table or botocore has.

**The cost.** Links for holds, retention and attributes now need SigV4.

**What cannot be fixed.** boto3 gives a SigV2 link for a file's hold or retention the same signature as the link for the file. With the selector removed, the two are the same bytes, so only refusing all of boto3's default links would stop that. Such a link now fails for its own purpose, so nobody has a reason to hand one out. A case in the same test shows it, and is expected to fail.
