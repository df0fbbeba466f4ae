# How an answer may differ by client

**The problem.** The gateway had grown [answers for single clients](bug-clients-mistake-a-refusal.md), with no rule for them. A review by a model found three that went too far, and an independent tester, a model, found one that did not go far enough:

- Every listing by version 1 of the AWS SDK for Go waited without end in an outage, before its signature was checked. So a stranger could hold connections open, and so could one that claimed to be mc, for 12 s each.
- rclone was given [another `mode`](bug-rclone-misread-modes.md) than the one that was saved, whoever had saved it.
- mc was known by its program's name. Packagers change that, and `minio-client mirror` then exited 0 with nothing saved.

| option | why not |
|---|---|
| Never read the user agent | s5cmd would empty a folder after ten minutes of 503, and `mc mirror` would exit 0 after any refusal |
| Treat every user of MinIO's library as mc | restic would get false codes |
| Check s5cmd's signature as any other | That fails while the tenants' file cannot be read, which is one of the outages that it must outlast |

**The rule.** An answer may differ by client only in framing, timing or an error's code, and only to prevent a loss. It reaches that client under any name, and as few others as the requests allow. No unsigned request waits.

**What follows from it.**

- mc is known by its version, which begins with `RELEASE.` or `DEVELOPMENT.`, or by one of its usual names.
- A listing waits only if it names no program, has just the parameters that s5cmd's `sync` sends, and is signed by a key that the tenants' file had when it was last read. We recorded those parameters with a mock. We had guessed that `sync` never sends a delimiter, but it does for a single file.
- It also waits at a host that the gateway does not know, since an upgrade that [lacks `host_names`](known-host-names.md) would otherwise empty the folder at once.
- `mode` is rewritten only for an entry with exactly the two headers that our own earlier `put` saved, in its forms. A user who saves the very same two cannot be told apart.

**The cost.** `s5cmd --no-sign-request sync --delete` is no longer protected. rclone misreads the modes that s3fs saved, as it does on any S3. s5cmd with an endpoint that the gateway does not know hangs with no message.

**`mc --preserve` could not download.** It sends `x-amz-tagging-directive: ACCESS` with each read, which the gateway refused. A read now ignores every directive of a copy. Ignoring that one would have let mc drop a file's tags in silence when it copies to another store, so a tenant's read that asks for them gets them.

**The tests** are `only_a_listing_that_s5cmd_has_signed_is_kept_waiting`, those in `crates/s3/src/quirks.rs`, and `tests/clients/mc.sh`.
