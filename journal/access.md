# Keys with limits, public buckets and the access log

[The guide](../docs/access.md) says what these do. This is why.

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

Not measured: what the log costs a request, and how far a flood of anonymous reads slows tenants through the nodes' decoding.
