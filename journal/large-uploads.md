# Large uploads

**The problem.** On 48 two-core nodes 80 ms apart, whose cores can seal 77 MB/s of files, `put` of four 1 GiB files ran at 9 MB/s and the gateway peaked at 1.7 GB.
The nodes had few pads, but most of the rest was ours. `put` sent one large file at a time and one part at a time, and nothing reached a node before the last part had reached the gateway.
A file also had to fit the gateway's disk.

## Parts are saved as they arrive

[The first design](multipart.md) kept every part until the completion, because a tenant who uploads and aborts in a loop would otherwise spend the gateway's account for nothing.
The ledger takes a segment's price for the whole term when it is appended, so somebody must pay for an abandoned part.

| option | flaw |
|---|---|
| keep each part's pieces in the gateway's memory | a restart or a second gateway loses them, so the spool must still hold the whole file |
| keep them in the catalogue, reserve their price, and charge it on an abort | a second kind of charge, which no entry records and no rebuild can find |
| **save each part as a write of its own, and complete the upload as a copy** | an entry and a claim for each part |

Only the third was built. It needs no new rule: the part's intent joins retries, a dead gateway's parts are settled like its other writes, and usage is still the sum over entries.
An abandoned part is charged once and has no rent, so nothing renews it.

- Whether a part is saved early depends only on its number and size. Any rule that looked at the upload's other parts would race with the completion over which of them pays.
- The first 16 MiB wait for the completion, so a small upload is still free to abandon. They are sent only after every early part is saved, since the tenant can make one of those fail.
  That costs a second round at the end, of about 3 s between regions.
- A part that is the same as in the key's newest version waits too, so a file that is sent twice within the hour is still priced as a copy.
- Back-pressure is a delay and not a 503, since the AWS CLI gives up after a few refusals of one part. It is therefore soft, and the hard bound is still the tenant's share of the disk.
- The cost to a lab is that an interrupted `aws s3 cp`, which aborts its upload, has paid for what it sent. `put` never aborts, and asks for a quote before it begins.
- A single put still waits for its last byte, because its checksum may be wrong and nobody would pay.

## The planner

These are on virtual time, with nodes that seal 4.8 MB/s and a segment that takes about 3 s to save. They compare policies, and are no measurement of a network:

    cargo nextest run -p archive --test planner --no-capture large::

| | |
|---|---|
| one file of 4 GiB, 48 nodes with 128 pads | 101 MB/s |
| the same through an uplink of 60 MB/s, which allows 20 | 16.6 MB/s, and a p99 of 1.28 s for small files beside it |
| 20 MB/s of log-normal files of up to 8 MiB | p99 1.95 s, and 2.09 s beside four files of 1 GiB |
| cores busy until the last seal, 96 GiB on 48 nodes with 128 pads: fullest sector first, 24 idle at most | 78% |
| most free pads first, and an idle sector for each node | 84% |
| the same with 32 pads, 48 GiB | 79% |
| 150 nodes with 32 pads, 100 GiB | 47%: one gateway stops at 124 MB/s |

The number of segments in flight is a congestion window. We expected a fixed 24 to be hedged on a thin link, which would double the load, but the model shows no hedge.
What the window buys there is a share for small files: a fixed 24 gives 18.9 MB/s, and a p99 of 1.77 s.
A target of twice the quickest batch alone would shut the window wherever some nodes are near and others far, so there is an absolute target too.

A run on 12 separate machines, before these changes, showed what the model had not:

- One probe waited behind a transfer for more than 0.75 s, and the gateway closed five sectors. A node with a long batch in hand now gets longer.
  Our first version also gave short batches their quarter of a second, and the slowest small file beside a paused node went over its limit of 3 s.
- Verifiers gave the chosen f+1 only 0.6 s for a batch of any size, so each copy was fetched 3.7 times and not twice. The head start now grows with the size.

With these changes the 48 nodes took the four files at 61.6 MB/s, to their receipts, in one run. Their receive buffers had been enlarged too, and they had a stock of pads.

Sustained intake there missed its target: 34 MB/s were sealed of a possible 63, while the nodes were also making pads. A third of the nodes stood idle, since each of their sectors had a partner with no pad to spare.
The model shows the same once two nodes in three are about half as fast as the rest. These are the cores' busy shares for 40 GiB, on 48 nodes with 32 pads:

| | equal nodes | unequal nodes |
|---|---|---|
| one idle sector for each node | 78% | 64% |
| two | 86% | 75% |
| **two, and a scarce pad goes to the sector whose partners have the most** | 89% | 79% |

We blamed the gateway's memory on the three encoded requests of each batch, and now encode a segment's first batch once. The gateway still reached 1.7 GB.
The larger cause was glibc, whose arenas keep freed buffers of 16 MiB. On one machine, 600 MiB peaked at 829 MiB and left 614 MiB resident. With a fixed `mmap` threshold it peaked at 464 MiB and left 16, for no more CPU.
Parts of 8 MiB used to share a queue and a budget with ordinary files, which is one way that small files were refused beside a large upload.

## `put`

The "18,311 days left" came from an exponential average over a bar that stood still during each completion. The rate is now the mean over the later half of the run, and no time is given if it would be stretched more than 500-fold.
`put` now retries a broken connection as it does a refusal, and keeps its upload's id meanwhile. Otherwise a completion whose answer was lost would look like an upload that never began.

On one busy machine, with 16 MiB segments, a one-round seal and six nodes, a `put --wait-sealed` of 530 MiB was killed once and its gateway five times. The file read back whole, in one version, and was charged exactly its quote.
But the gateway had paid for 60% more segments than the file needed: all its parts advanced together, so each kill found most of them half saved. Now two at a time are read from the spool.
On the same network the AWS CLI saved 300 MiB in 12 s, and the gateway's memory peaked at about 0.5 GB in both runs. 
At 20b82c8, on 11 VMs 80 ms apart with a one-round seal, a file of 20 GiB survived one killed client and one killed gateway. It took 14 minutes, 21.86 GB were sent for its 21.47, and the charge was the quote.

## A rebuild's memory

A rebuild remembered where every batch was, in a hash table. With a million synthetic batches that took 302 MiB, and a busy gateway makes two million a day. The table is now a temporary SQLite file, and only the last 256 sectors are in memory.
The same million take 22 MiB of memory and 114 MiB of disk. This measures the index alone, without a network:

    cargo nextest run -p archive --lib --run-ignored only --no-capture a_million_batches

Some tens of bytes for each sector remain, in the lists of sectors that are yet to be read.

## What is left

- A rebuild proves the pieces of an early part twice, for its own entry and for its file's.
- If all three replicas of an early part are lost before the completion, sending the part again does not help. The upload must be aborted.
- The reserve of pads is a quarter of the most that a node has lately had free, so under a load that lasts for windows it shrinks: to four if the load is of large files, and otherwise to nothing.
  Keeping it under a flood of small files too took a lone tenant below three quarters of what the nodes can seal.
