# Stock clients against a minute's wait

*A receipt no longer waits for a seal, so `lanternvault settings` has been removed. The early 200 remains, for large completions and for tenants that wait for seals. The last commit of the old design is 0558d12.*

**The problem.** S3 clients expect a write to take milliseconds. Ours takes a seal, and we may not say 200 before it.
[docs/guides/clients.md](../docs/guides/clients.md) has what each client did on `production`.

## Keeping a client waiting

| option | verdict |
|---|---|
| Answer 200 at once, and save later | A broken promise |
| Make buckets and delete at once, in the catalogue alone | A lost disk would undo what was acknowledged |
| An early 200, spaces, then the outcome, for every call | Clients take the status of a PUT or a DELETE at its word |
| **The same, for copies, completions and batch deletes** | Chosen. S3 does it for the first two, and a batch tells of each key in its body anyway |
| A `100 Continue` now and then | Not built. Go allows only five, and a proxy may take one for the answer. It would spare only a resend |
| **Let the client time out, and have its retry join the first sending** | Chosen for the rest. The AWS CLI's `rm` took 62 s so, and succeeded |

`s3s` can send spaces for a completion only. We do it in the server for any call that allows it, after 10 s, so that a quick refusal
keeps its status.

**The retry mode matters more than the timeout.** The AWS CLI 1.45 has no setting for its 60 s, only an option that people will forget. Its `standard` mode has one
budget of retries for all requests, and with 256 in flight they all time out together. We synced 200 files on `production`, with the timeout cut to 15 s to make sure of that:

| `retry_mode` | saved | time | charged |
|---|---|---|---|
| `standard` | none confirmed: it gave up | 33 s | not counted |
| **`legacy`** | all 200 | 76 s | once each |

We expected s3fs to give up after 15 s. Version 1.90 waited 50 s and sent nothing twice. Its limit is 120 s, which we raise.

## Not paying twice

A retry [joins](ordering-and-retries.md#retries) a write in flight, or one whose answer nobody heard. But the gateway cannot always tell: a proxy hears the answer,
the client gives up as it is sent, or the gateway restarts.

| for the bytes that a key already has | why not |
|---|---|
| Answer with the version that is there | An older write that is still in flight could land on top of this acknowledged one |
| Share the pieces whenever the bytes match | A lab that sends a file again because it cannot read it would be told that it is saved |
| **A new version that shares the pieces, if they are under an hour old and can be read back** | Chosen. It costs the 1 KiB of a copy, and one more wait |

It adds one look in the catalogue to every upload. As with any copy, the shared pieces may be short of a replica until repair.

## ceph's s3-tests

The first run passed 203 of 248, and then 222 did. [Public buckets](access.md) have since made it 233. Of the first run's failures, three only needed time, since they make 1,000 writes in turn, and one needs a tenant to itself. The rest came from
reading ACLs and versioning and setting them to what they are, `If-None-Match` with an ETag, request ids in errors, the region's name, and an ETag that `s3s` quotes and S3 does not.

13 more would then have got further if we had accepted a public ACL and ignored it. Thinking about those showed what we were ignoring already, and now refuse:
`x-amz-server-side-encryption` (our list had it with a hyphen at the end), an expected owner, a bucket's region, and any such header when a presigned URL carries it as a parameter.

## TLS

The files are read every two seconds. A signal would need a hook in every renewal tool, and a look at each handshake would let strangers drive the disk. A renewal writes
two files, so a pair that does not match is logged, and the last good pair stays.
