# An unsupported S3 call overwrote or deleted the file

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** boto3's `update_object_encryption` answered 200 and replaced the file with the call's own XML. `rename_object`, `DELETE ?retention` and `PUT ?partNumber` with no upload did likewise,
and `delete_bucket_metadata_configuration` deleted an empty bucket. The real version was then hidden, and so no longer renewed.

**Cause.** `s3s` routes by the sub-resources that it knows, and takes any other request for a plain put, get or delete. Our guard listed the headers that are forbidden, so it missed everything newer than that list.

**Fix.** `s3/src/grammar.rs` lists what each operation takes, and the rest is `NotImplemented`. It is checked against the operation that `s3s` has chosen, so the two cannot read a request differently.
It covers parameters, `x-amz-*` and `If-*` headers, a `Range` or `Content-Range` on a write, method overrides, values such as the storage class, repeats, and a body where none belongs.
`s3/src/xml.rs` does the same for XML elements, since `s3s` skips some that it does not know.

**Test.** `tests/boto/understood.py`, class `Operations`. One case sends every operation with a sub-resource in botocore's model that we do not have, so it grows with the installed boto3. Three of its four cases fail without the fix, and the fourth is a control.

**Cost.** Requests that used to succeed with a part of them ignored are now refused: a storage class other than `STANDARD`, `BucketOwnerEnforced`, tags in CreateBucket, a signed request with an unknown parameter,
and metadata or a checksum that a presigner has moved into the query. Unsigned reads of public files still take unknown parameters.
