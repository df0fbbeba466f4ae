# Checksums and conditions were ignored

**Who found it.** An independent review of f3a18aa found it, and an independent attempt to break the fix found the checksum that was only announced.

**How it showed.** A download that was resumed with `If-Range` after an overwrite joined two versions. Wrong SHA-512, MD5 and XXHASH checksums got a 200. A put with `If-Unmodified-Since`, or with a list in `If-None-Match`, overwrote the file.
A batch delete with its version id in CDATA deleted whatever was newest.

**Cause.** We honoured what `s3s` parses and refused a list of other names, so the rest was dropped. `s3s` also reads a list of ETags as one tag, an empty condition as none, and CDATA as nothing.

**Fix.** [Each operation lists what it takes](bug-unknown-operation-overwrites.md), and each safeguard is now honoured or refused.

| honoured | refused |
|---|---|
| `If-Range`. A date counts only if none of the 256 versions before has the same second | SHA-512, MD5 and XXHASH in `x-amz-checksum-*`, `Digest` and its kin, and a trailer that was not announced |
| Lists of ETags and weak ETags, on reads and on a copy's source | Lists, weak ETags and dates as conditions on a write |
| Content-MD5 and checksums on every XML or JSON body. Only a batch delete had them checked | An empty or repeated condition, and an empty version id on a delete |
| The size and checksum that a repeated completion claims | CDATA, and a checksum or condition that is only in the query |

**Test.** `tests/boto/understood.py`, class `Safeguards`. All five cases fail without the fix.

**Cost.** A client that is set to one of the newer checksums must use another. Checking those would have added variants to the format of entries.

## A checksum that was announced, or was in the URL

**How it showed.** An independent attack on that fix got a 200 for `x-amz-sdk-checksum-algorithm` with no checksum. The fix had also made every presigned upload of the JavaScript SDK a 501, even one with the right checksum.

**Cause.** The announcement was listed as having no effect, and checksums were read only from headers and trailers.

**Fix.** An announcement with no checksum gets a 400, as in S3. The checksums in the query of a SigV4 presigned file or part are checked and kept like any others.

**Tests.** `test_a_checksum_that_is_announced_must_come` and `test_a_checksum_in_a_presigned_url_is_checked`, which both fail without the fix.
`test_a_condition_in_a_batch_delete_is_read_whole_or_refused` tries further spellings of a size, an ETag and a key, and found nothing more.

**Cost.** Given no body, that SDK's presigner by default signs the checksum of an empty file. We hold the upload to it, since the gateway cannot know that it was not meant. The error names the setting that leaves it out.
