# SSE-C: files that only a lab's own key opens

**The problem.** The catalogue, the gateway's key or a receipt opened any file, and nothing could be erased. A lab's only remedy was rclone's `crypt`.

| option | verdict |
|---|---|
| Wrap each part's key with the lab's | It adds no cipher. But the spool, the read cache and every hash would still be of the plaintext. Checking a receipt, rescuing a file and saving a part again after its request has ended would all need the key, which the gateway must not keep |
| **Encrypt the body as it arrives, and treat the ciphertext as the file** | Built. Nothing below the intake changed, so nothing there can leak. It costs one more pass over the bytes |

The smaller choices:

- **AES-256-CTR, with no tag.** Sizes and ranges stay as they are, and a receipt's hashes already cover the ciphertext and the salts. A tag would stop only a gateway that alters a file later, and the lab's own receipt shows that.
- **A random salt for each sending.** A nonce made from the part's number would repeat if the part were replaced with other bytes.
- **The ETag is a keyed hash of the plaintext.** A hash of the ciphertext would differ at each retry. A write-only key's retry would then be refused as an overwrite, and a first attempt that arrived late would change a part's ETag behind its client. It is not a keyed MD5, since it decides whether two writes are the same, and MD5 collisions can be made. Its key includes the file's name, so it does not link equal files.
- **Checksums are masked.** Stock clients send a CRC with every body, and one in the catalogue would confirm a guess at a small file. A completion with checksums therefore needs the key, as it does on S3.
- **`get` decrypts on the lab's machine,** so the key is not sent again. To check a local file against a receipt, it encrypts it again.

Reading the code turned up two traps. A copy that asks for a new checksum used to store the plaintext's MD5 as its ETag, so such a copy is now encrypted afresh. And two receipts counted as the same if their ciphertext was, so a gateway could have swapped the salts unnoticed.

`put` refuses a name whose file has SSE-C, since a keyless copy cannot be erased. That check first sat inside the one for skipping a file, where any doubt meant "send it again". So it was passed over if the receipt could not be had, a write was in flight, or the catalogue was incomplete. A test showed the first. Now every listed name's receipt is looked at, and only a 404 lets the upload go without one.

Not built: `lanternvault put` with a key, and wiping keys from the gateway's memory, where the HTTP library's buffers hold them too.

## Measurements

These are from [the same run as the locks'](object-lock.md#measurements), which was stopped before 100,000 files. Large files were not timed.

| | no key | SSE-C |
|---|---|---|
| 10 files, one at a time: median receipt | 43 ms | 42 ms |
| files 1 to 10,000: the gateway's CPU time a file | 1.95 ms | 2.22 ms |
| files 10,001 to 20,000 | 2.33 ms | 2.20 ms |

The tests use boto3 and version 1 of the AWS CLI. We also saved and fetched files once with version 2, mc and rclone, which sends a key only over HTTPS.

## `put` with a key

`put` once ignored `LANTERNVAULT_SSE_C_KEY_FILE`, which the other commands read, and saved a copy that needed no key and could never be erased. An independent tester, a model, found that.

| option | cost |
|---|---|
| Refuse while a key is named | A lab must upload with another tool and then collect receipts, which reads every file twice |
| Encrypt on the lab's machine | The gateway would never see the key, but it would have to trust a client's salts and checks, and take a new kind of upload |
| **Send the key, as any S3 client does** | The running gateway sees the key. `put` refuses plain HTTP to another machine |

The one difficulty was resuming. `put` knows its parts by their ETags, which under SSE-C are keyed hashes and not MD5s. It derives the same key, from the lab's key and the file's name, so it takes up only an upload under the same key, and still checks that the parts are the file at one moment.
A receipt for a copy with no key would pass the usual check of its bytes, so `put` also requires that the receipt names the key. The tests are in `tests/network/put_with_a_key.rs`.
