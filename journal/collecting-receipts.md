# Collecting receipts without downloading

**The problem.** A lab that uploads with `aws s3 sync` or rclone holds no receipts, so it depends on its gateway for good. The guide's advice was to run `get`, which downloads the whole archive.

**What a collected receipt shows.** Until now every receipt in a lab's folder had been compared with the file's bytes, and `audit` and `renew` relied on that: the report told a funder "the lab has checked it against the bytes".
A receipt that is only fetched shows that the network saved *some* bytes under that name.

| option | why, or why not |
|---|---|
| Keep it like any other | The report would say something false |
| Require the lab's own copy | An instrument's files, or a colleague's, may never have been on this machine |
| **Compare it if a copy is named, and otherwise mark it** | Chosen. `audit` then calls its checksums the gateway's word, `renew` reads the file first, and `put`, `get` or a later `--data` removes the mark |

**Finding the new work.**

| option | why, or why not |
|---|---|
| Fetch every receipt again | One request for each file, every night |
| List all versions, which have exact ids | The listing grows with the history, and not with the files |
| **Compare the listing's time and ETag with the receipt's** | Chosen. It needs nothing new of the gateway. It can confuse only two versions with the same ETag from the same second |
| A call that returns many receipts | Not built. It would need its own bound on memory, and its own lines in the access log, since a receipt opens its file for good |

A version alone is not enough. A gateway that rescues a file from a lost segment saves the same version again, and the old receipt no longer reads it. So a receipt is skipped only while the verifiers show that a copy is being proved, as in `put`.

**What we guessed wrong.** The first build compared times to the millisecond, and so skipped nothing: S3's listing of objects gives whole seconds. The test that counts a second run's requests caught it.

`put --wait-sealed` looked like a safe last check after any tool. But `put` cannot match the receipt of an SSE-C file with the bytes on disk, so it would have sent the file again without its key, for good. It now refuses such a name.

**The dry run** shares `quote`'s code, and asks the same function as `put` whether a file is skipped. `quote` had checked 8 files at a time, and now takes the same turns as `put`.

**What it costs.** [The guide](../docs/guides/moving-data-in.md#how-long-it-takes) has the times, from one run on a busy machine. The client's CPU time grows with the files: 10.5 s for 10,000 and 82 s for 100,000 in a first run, and 3.0 s and 26 s in a second,
which still verifies every kept receipt on one thread. The second run on 10,000 files took 13 s for its 3 s of work, and we did not find out why. We did not measure whether any of this slows other clients' uploads.
