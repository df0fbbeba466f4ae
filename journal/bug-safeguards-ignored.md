# Checksums and conditions were ignored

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
