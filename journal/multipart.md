# Multipart uploads

*The parts of a large upload no longer wait for its completion: see [large uploads](large-uploads.md).*

**The problem.** Stock clients keep 4 to 10 parts of 8 MiB in flight. If each part waited 45 s for a receipt, a lab would get under
2 MB/s however idle the network was. So parts are acknowledged at once, and only completion waits.

| option | an abandoned upload costs | after a crash | completion waits for |
|---|---|---|---|
| keep parts in memory, sealing as they come | all its segments | acknowledged parts are lost | the last part |
| sync parts to a spool, sealing as they come | all its segments | what was sealed is paid for again | what is not yet sealed |
| **sync parts to a spool, and seal at completion** | disk, for a week at most | nothing is lost | the whole file |

The second was our plan. It needs the same disk as the third, since a part must be kept until the receipt in case its segment is
refused. But a tenant is charged only for what is saved, so one who uploads and aborts in a loop would spend the gateway's whole
account for nothing. The third has no such hole and no state in memory. It gives up overlapping the upload with the seal, which
matters only when a lab's link is about as slow as the network's sealing; at worst that doubles the time. We did not build the
second. If it is wanted, it must charge for parts as they are sealed.

The spool must hold a whole file, and a tenant gets at most half of the free disk. That bounds the largest file.

## Completion

- It may take hours. After 10 s it sends a 200 and then spaces, as S3 does. Before that a refusal is a plain 503, which more clients
  understand. s3fs, the least patient, allows 15 s.
- The upload's id is saved in the entry, and one transaction records the file and ends the upload. So a repeated completion finds its
  answer, even after a rebuild.
- A repeat can find the upload open a moment before the first attempt removes its parts. So a completion that fails looks once more for
  its own result.
- A part is hashed again as it is read back. Otherwise a bit flipped in the spool would get a valid receipt.
- The multipart test failed once in ten runs, and its output was lost. It ends by having a part refused, so we looped on that: boto3 sends
  `Expect: 100-continue` and then no body, and its next request was sometimes read as that body. Any answer before the end of a body now
  closes the connection.

## At most once

An independent check found two races. A retried completion was saved and charged again if another write to the key came between, and an abort could answer 204 while
a completion went on to save the file. Both had one cause: the transaction that begins a write knew nothing of uploads. It matched retries as it does for PutObject, where
only the key's newest write may be joined. That is right for a PUT, which may really be a new write, and wrong for a completion, whose upload id says that it is not.

| option | flaw |
|---|---|
| lock the upload in the gateway's memory | another gateway does not see the lock |
| a state column on the upload | every path that withdraws a write, or forgets a dead gateway's, must reset it |
| **name the upload in the write's intent** | a column and an index |

Beginning a completion, aborting and expiring now each look for that intent in their own transaction. An abort that finds one gets a 409 and does not wait, since a completion may take hours.
The search for a finished upload also gave up after 64 newer versions, so a table now maps each upload to its version.

The earlier tests retried a completion only after it had finished, and raced only PUTs. The same check found that a batch delete ignored `Size`: single deletes carry their conditions in headers,
which were screened, and nobody screened the XML. `LastModifiedTime`, `If-None-Match` and the date conditions were ignored too, and an ETag displaced the check on a version id.
