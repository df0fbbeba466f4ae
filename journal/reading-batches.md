# Rebuilding, auditing and waiting, in terms of batches

A receipt now names a batch, and a batch is sealed later, in a segment that it may share. This page is about everything that consumes such data. The counts of decodes are by reading the code, and were not measured.

## Who knows a segment's batches

**The problem.** An entry names its pieces by their batches' hashes, and a masked receipt names nothing but a batch. The ledger forgets a segment's batches a window after the seal, and keeps only the root over the sector.
After that, a rebuild could not find a piece, and `audit` could not tell a lab's old masked receipt from one on a ledger that had been rolled back.

| option | flaw |
|---|---|
| the ledger keeps every batch | its state grows with uploads instead of sectors |
| read the whole segment | a rebuild would fetch every large file, and a lab has no right to read its neighbours |
| guess that the segment is one full batch, and read its last chunk as before | a wrong guess looks like a failed read, so it blames three nodes and pays for a demand |
| the gateway replaces each masked receipt after the seal | a second catalogue write for every file, and it does nothing for the receipts that labs already hold |
| **a node decodes the segment and lists its batches** (`ListBatches`) | a decode for each segment |

The list is checked against the segment's data root, so the node is not trusted. Our first check was too weak, as a review showed: a full batch's hash *is* its segment's root, so the answer "one full batch" fitted every root.
That answer now needs the two halves' hashes. We first meant to require a read grant, but a receipt has none for its entry's batch, and an empty file has no other. So anyone may ask.
A stranger's decode runs at the lowest priority, in turns of its own. Strangers can therefore delay each other's audits, which then fail, but cannot take a lab's turn to read.

**What it costs.** A rebuild decodes each old segment twice, where it did once. An audit of masked receipts costs the nodes a decode for each shared segment, where it cost none. Receipts that are sealed, and batches that fill a segment, need no list.
A node that stored the list beside the sealed segment would remove both costs. That is not built.

## A rebuild never waits for a seal

A take-over from a dead gateway is a small rebuild, and clients wait for it. It asks for a sealed certificate only over the prefix that all three nodes have sealed, and for a certificate of its own for each later batch that has records.
If the ledger forgets such a batch meanwhile, the segment must have been sealed, so it asks for that certificate instead.

**A trap.** The catalogue's bookmark counted an open sector's segments as held once their saves were over. A segment now grows after it is counted, so a crash would have hidden each later batch in it from the next start.
The bookmark now stops before an open sector's last segment.

## Waiting for the seal

The wait is a separate request, `?receipt=sealed`, and not a flag on the upload. So one mechanism serves a new file, a file that was saved earlier, and an interrupted `put`. The client still checks the result.

A tenant's setting holds back the answer in the S3 layer, after the write is recorded. Inside the write it would have been wrong twice: a retry that joins a write is answered as soon as that is recorded, and a failure there means that nothing was saved.

Completing a segment pays for all of it and takes no more batches. The gateway therefore waits one slot first, so that files which come together share it. A tenant that waits, and uploads one file at a time, still costs a segment for each file.

## A devnet's pads

A node offers as many pads as its threads can seal in a quarter of a window. Eight nodes on four cores each have half a core and one thread, so together they would promise twice what the machine can do.
`devnet` times a seal for a moment, and limits each node to its share. We first divided the rate of full lanes, which was too generous: eight seals take two thirds as long as sixteen. On a slow machine the limit can fall to one pad a node, and large files then wait for seals.
A full calibration for that added 6 s to the start, so it times one seal only. It is ready once every node has one checked pad, and not all of them, since on `production` those take minutes.
