# A condition on a date took a newer version for the old one

**Who found it.** An independent tester, with boto3 and no fault.

**How it showed.** A file was read, and then overwritten within the same second. With the date from that read, `If-Modified-Since` got a 304, so a cache kept the old bytes for good.
`If-Unmodified-Since` passed on a read and on a copy's source, and a delete with `x-amz-if-match-last-modified-time` deleted the new version. That happened six times of six.

**Cause.** HTTP's dates have whole seconds, and these conditions compared only the newest version's date. `If-Range` already looked at the versions before it.

**Fix.** If one of the 256 files before the newest has the date that the client gave, the file counts as modified. An ETag or a version id in the same request settles which file is meant, and the date is then judged as before.

**Test.** `test_a_date_that_fits_two_versions_does_not_pass_for_the_newer` in `tests/boto/understood.py`, which fails without the fix.

**Cost.** A request with a date makes one more query of the catalogue. A client that did mean the newer of two such versions gets the whole file again, or a 412, until it sends the ETag.
