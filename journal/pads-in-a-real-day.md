# Where a real day's time goes

**The problem.** [Across regions](slow-receipts.md#against-release-01), a real day's p99 receipt was 3.1 to 9.9 s against a target of 2, and its p99 read up to 9.4 s against 1.
**We found part of the cause, and removed none of it.**

Each row is one run of 30 s, of a release build on an idle machine of 32 cores without AVX-512. The build was 4bdddc84 with temporary switches, and a first draft of [the pause for busy nodes](bug-busy-nodes-cost-sectors.md).
We stopped each run when its traffic ended, so its files were not read back.

| the stock of pads | other conditions | p50 and p99 receipt, s | p99 read, s | idle cores, by 3 s |
|---|---|---|---|---|
| paced, as shipped | after 30 s of small files | 0.77, **4.63** | **4.03** | 1 to 9 |
| paced | the same, in tmpfs, with Reno for short messages | 0.34, 0.76 | 0.77 | 3 to 10 |
| paced | after 10 idle seconds, with the nodes at nice 10 | 0.41, **2.94** | 0.55 | 0 to 10 |
| none beyond the first pads | after small files, with Reno | 6.4, **1,251 refused** | 0.46 | 4 to 23 |
| made at once | after 50 idle seconds | 0.31, 1.06 | 0.72 | 26, falling to 3 |

## What that shows

- **A young network runs out of pads.** In the third and fourth rows, slow receipts waited for a lane, for 2.5 s and up to 15 s, while each later stage stayed at about half a second or less. We did not log the number of free pads, but the wait is gone in the last row.
- **Making them fills this machine.** In the first row the nodes took 17 to 25 cores, of which 13 to 20 ran at the low priority of seals. With a stock they began at 1 core and had reached 18 after 30 s. So the last row is no steady state, and a longer run may miss the targets too.
- **The first row has another cause, which we did not find.** Small receipts took up to 4.5 s, but the archive's own stages add up to about 1.1 s, and none waited for a lane. Reads were as slow.
  So the time went before or after the archive: in the catalogue, the spool, the lease or the load generator. The run in tmpfs had no such stall, which points at the one disk that all roles share. It was writing 300 to 460 MB/s at the worst moments.

We had suspected the nodes' syncs. Masking, syncing and signing a batch had a p99 of 0.14 to 0.27 s on the disk, and 0.11 s in tmpfs.

We kept the pacing, since without it small files had [a p99 of 2.4 s](slow-receipts.md) on a new network. The next steps are to time a request's stages outside the archive, and to give the gateway a disk of its own in the benchmark.

## Small files: Reno did not help

Slow small receipts recur about every 10 s, as BBR's probes do. We tried Reno on both ends of control and lease connections, and for the replies on receipt and proof connections.

| | p99 of files up to 64 KiB, s | the seconds that had receipts over 0.33 s |
|---|---|---|
| BBR | 0.357 | 9, 19, 20 |
| Reno | 0.381 | 20, 21, 22 |
| Reno, with no stock of pads | 0.377 | 22 |
| Reno, in tmpfs | 0.305 | 8, 29 |

The p99 from a batch's signature to its lock fell from 0.157 s to between 0.092 and 0.100 s, but receipts on a disk were no quicker. So we left it out.

## Before and after the pause for busy nodes

We ran `small day --seconds 30` on the two builds in turn, on a machine of the same kind. No run refused an upload, lost a file, gave a wrong answer or faulted a node. Our time limit ended the first run after its last report.

| | 4bdddc84 | 1cb5822f |
|---|---|---|
| files up to 64 KiB: p99 receipt, s | 0.43, 0.38, 0.40 | **0.50, 0.42, 0.52** |
| small files: p99 read, s | 0.19, 0.11, 0.11 | 0.22, 0.18, 0.18 |
| a real day: GB saved | 1.96, 1.77, 2.04 | 2.05, 1.63, 1.76 |
| its p50 receipt, s | 0.59, 0.44, 0.62 | 1.32, 0.37, 0.40 |
| its p99 receipt, s | 5.33, 2.63, 4.84 | 5.63, 1.13, 1.97 |
| its p99 read, s | 4.74, 1.98, 4.32 | 5.00, 0.70, 1.52 |

**This shows no gain.** In both builds the real day's p99 follows the bytes that the run happened to draw, so the machine is near its limit at this load. The single runs above drew their loads at random too, and we did not record their bytes, so the differences between those rows are only hints.

Small files were slower with the later build in each pair, though the ranges overlap. The pause acts only after three declined lanes in a row, and reads, which it does not touch, were slower too. So we suspect chance, but have not shown it.
