# Keys with limits, public buckets and the access log

[The guide](../docs/guides/access.md) says what these do. This is why.

**One table, by operation name.** `s3s` has a hook for each operation, which allows by default. We use only its general hook, and look the name up, so an operation that someone adds and forgets to classify
fails for its own author. The bucket limit is checked where a name becomes a `Bucket`, which is how a copy's source is covered without a rule of its own.

**Settings are one entry with all of them, changed under a condition.** One entry for each setting needs no condition, but a rebuild would then have to find the newest of each, and the deletion that reset them.
Anyone can renew the sector of an entry that opened a bucket, so the newest entry is saved again every term for as long as the gateway runs, even when it says "private" or the bucket is deleted.

**Public names are first come.** Ceph writes `tenant:bucket`, but boto3 and the AWS CLI refuse a colon in a bucket's name, and the link would give away the tenant's name. The cost is that a tenant can squat on names, as in S3.

**`public-read` opens the files.** At Amazon a bucket's ACL opens only its listing. With no ACLs on files that would be useless, so we do as Backblaze B2 does, and refuse an upload whose ACL would be untrue.

**An anonymous answer is checked twice.** A request can wait for its turn while the owner closes the bucket and saves something private under the name asked for. So the settings are read again once the file has been found.

**An independent check found three mistakes.** A gateway in read-only mode served public buckets, on the argument that an old catalogue has only files that were public then; but a bucket may have been closed because of those files, so it now refuses.
The log was pruned by tenant, and took a copy's source from any request, so a key for one bucket could erase its tenant's log in a few hundred requests. And one read-only key could hold all of its tenant's memory for transfers.

**A write-only key cannot overwrite.** Since hidden versions are not renewed, an overwrite destroyed data a term later. We could have gone on renewing what such a key hid, but it could still have replaced a published file, and run up rent that nobody sees listed.
A plain `If-None-Match: *` would fail a retry whose first answer was lost. So a file's entry names the write-only key that sent it, and that key's identical PUT gets the first one's answer, at any gateway and after a rebuild. Any key's identical PUT would have confirmed guesses at contents.
The same name binds multipart uploads to their key. Their ids are times, and a repeated completion confirmed a guess at the parts. Random ids would have hidden that only until one showed in a log.

**The preflight of a signed request always passes.** It used to follow the rules of the private bucket, and so told anyone which names had rules. Checking a presigned URL's signature there would need the headers that only the real request has.

**The log is in files.** In the catalogue, every read would wait for a commit, and with SQLite for any frozen peer; a rebuild would lose it too. On the network it would cost a quiet tenant a segment for each flush.
It fails open, since an archive that refuses reads when its log's disk is full is the worse failure.

## An attack on a running network

A second independent check attacked a devnet with two gateways and three tenants, two of which had buckets of the same names. It sent 8,652 requests: five methods, on seven paths, with each sub-resource, from a stranger, another tenant and four kinds of key with limits.
No answer had a private byte, name or tag, or another tenant's name, and no bucket changed. It also tried paths and encodings, copy sources, other buckets' version and upload ids, additions to both kinds of presigned URL, names that forge a line of the log or a script in the lab's page,
and closing a bucket whose file both gateways had cached. None of those got through. Keys and grants in receipts were checked only by reading the code and its tests.

| found | done |
|---|---|
| A write-only key could confirm a guess at a whole part of a file that was saved after its own upload of that name began. A right guess was taken for a resent part and cost nothing, and the key can see the balance. | Such a key is always charged. This was found twice, and was mended while the check ran. |
| `["2012-10-17", null, [[null, "Allow", "*", …]]]` was accepted as a policy, because `serde` takes a list for a struct. Only the owner can send one. | It is refused. |
| Anonymous reads share the read cache with tenants, and can bypass it. | The guide says so. 96 anonymous readers of single uncached bytes took an owner's uncached read from 2 ms to 20-60 ms, with everything on three busy cores, and cost it no credit. |
| A key that can upload can use up its tenant's 10,000 unfinished uploads or buckets. This was read, and not run. | The guide says so. |
| In a public bucket, the 404 for a deleted name took 0.1 ms longer than for an unused one, which is near the noise. The answers are the same. | Left. |

Not measured: what the log costs a request, and how far a flood of anonymous reads slows tenants on `production`, whose decodes are slow.
