# Differences from S3 that harmed real clients

**How we knew.** Public bug reports about other stores were tried against b1aef5fb, and seven of them concerned our S3. None is forbidden by a standard, and 233 of ceph's cases had passed with all seven present.
boto3 hides most of them, since it ignores the case of headers and the order of elements, and sends only tidy values.

| what happened | cause | the kind, and its one fix |
|---|---|---|
| samtools exited with 0 and saved nothing | It looks for `ETag`, and `hyper` wrote `etag` | All names of headers: `spelling.rs` |
| `mc cp --rewind` left out a live file and revived a deleted one | `s3s` writes elements in the order of their names, so all deletions came before all files | All XML answers: `layout.rs` |
| s5cmd moved `CD4+cells.csv` in place of `CD4 cells.csv` | S3 reads `+` in a copy's source as a space | All values that `s3s` reads otherwise: `plain.rs` |
| AWS CLI 2 could not copy | A header that is newer than our table | The table, and `plain.rs` |
| A cache served an image as XML | A 304 was built as an error | It is an answer with a status of its own |
| A copy that asked for SHA-256 got none | The header was allowed and never read | Each allowed header was traced to its reader |
| A version that was deleted by its id could still be read | We hid the key, and said that the version was deleted | It is refused |

We then went through the input and output of each of our operations in the model of AWS CLI 2.36, and through the parsers of `s3s`. That found the siblings in `tests/boto/answers.py` and `values.py`.
Running s3cmd found two more. It signs for the region `US` until an error of the right code names another, so it could not make a bucket. And `s3cmd modify` sends back the headers of our own answer.

## Spelling

| option | result |
|---|---|
| `hyper`'s title case | It gives `Etag`, which htslib does not find, and `X-Amz-Meta-Run`, which renames boto3's metadata. Not tried |
| Rewrite the bytes on the socket | It would have to find where each head ends, in every download. Not tried |
| `hyper`'s map of spellings | Chosen. The type is private, but `hyper` fills one when it parses a request and obeys one in a response, which is how a proxy keeps case. We have it parse one made-up request, once |

## Values that `s3s` refuses

`s3s` checks the signature and parses in one call. It refused `Expires: 0`, a file name with an umlaut in `Content-Disposition`, several ranges, a date with `+0000`, and an emoji written as a character reference.
These are signed, so they cannot be corrected beforehand, and none of its hooks can change a request between the check and the parsing.

| option | result |
|---|---|
| Fork `s3s` | Most of it is generated, and we would have to keep the fork up |
| Check signatures ourselves | Chunk signatures and trailers would be ours too |
| Call it twice | Chosen. One service checks and hands the request back. A second parses a rewritten form that has no signature. Access and the table of what is understood still judge the request as it was sent |

The cost is a second parsing of each path and query, and of each XML answer. It was not measured.

## Deleting by version

To honour it would let a stolen key destroy a lab's history, and the bytes would still be on the nodes for anyone who has the receipt. So it is refused, with a message that says what to do.
That costs two things. `mc rb --force` and boto3's `object_versions.delete()` no longer empty a bucket. And ceph's suite empties its buckets in that way, so it now needs another cleanup.
We considered hiding the key and still reporting an error, which would let that cleanup pass. But a refusal must change nothing.

## What was left as it is

- A bucket can be deleted while it has hidden versions, which S3 refuses. To refuse would keep any bucket that was ever used for a whole term. S3 refuses so that no version is destroyed, and here none is. b1aef5fb promised this behaviour, and `aws s3 rb --force` needs it.
- A `+` in a path is a plus. Amazon reads a space, but links that labs have published would then name other files. A signed request that means the space is refused, since its signature covers the name, so only a hand-written unsigned link can differ.
- `x-amz-server-side-encryption: AES256` and other storage classes are refused, since to accept them would say what is not so.
- `GetBucketLocation` says `us-east-1` where S3 says nothing, and a public ACL lists its public grant first. We kept both for ceph's cases.

## Checksums in listings

S3 lists each file's `ChecksumAlgorithm` and `ChecksumType`, and to leave them out says that it has no checksum. They were only in the file's claim, which grows with the file, so a page of a thousand large files could not afford to read them.
They now have a column beside the ETag, which the migration fills from the claims. That makes the migration read every claim once.

## `/_ready` on a full disk

It asked about verifiers, nodes and the catalogue, and a full disk still answers queries. It now applies the spool's own rule for room, and creates a nameless file there, which also finds a disk that is read-only.
It fails once less than 256 MiB is free, although bodies of up to 64 KiB would still be saved, so that a load balancer moves on before the catalogue has no room either.

## Results

Each test in `answers.py` and `values.py` fails without its fix, but for the one which checks that a file that is XML is left alone. On b1aef5fb the scripts for AWS CLI 2, s5cmd, s3cmd and samtools fail too.
Of ceph's 248 cases, 233 passed before and 235 after, with the other cleanup. The two more are dated by `Date` and not by `x-amz-date`.
Debian 12's AWS CLI 2.9 has no trace of the header that broke copies, so the tests take 2.36 from conda-forge.
