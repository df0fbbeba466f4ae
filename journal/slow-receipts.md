# The slow receipts of lanes

**The problem.** [Across regions](run-across-regions.md), lanes had a p50 of about 0.25 s and a p99 of over a second, against a target of 0.35 s. `cargo xtask wan small --stages` now lists the seconds in which receipts were slow, and divides each batch's time by the roles' logs.

The runs below are of release builds on an otherwise idle machine of 32 cores without AVX-512, with a seal of one round. Each begins as soon as a new network opens, and lasts 30 to 45 s. The figures are for files of up to 64 KiB, one for each run.

| build | p50, s | p99, s |
|---|---|---|
| before | 0.39, 0.53, 0.34 | 1.16, 1.75, 1.34 |
| all changes but the pacing of pads | 0.39 | 2.39 |
| all but the second connection and the padding | 0.25 | 0.86 |
| all but the clock and the repeat of stuck requests | 0.26, 0.25, 0.25 | 0.46, 0.60, 0.57 |
| **all** | 0.25 | **0.45: missed** |

## Causes

**The stock of pads.** A new node made 48 pads as fast as it could. The nodes took over 1,000 CPU seconds in a run, and every stage was slow. The stock now grows with time and with use, and each node starts at a random point of its first batch.
The price is that a large upload in a node's first three minutes may find fewer pads, which we have not measured. Having `layout open` wait for the stock would only have hidden the cause. Pads are also synced 2 MiB at a time, which was not timed by itself.

**[TCP's window](congestion-windows.md).**

**A clock that jumps.** A batch had missed its challenge if the ledger's clock passed four ticks. But the gateway reads that clock every five slots. So every 10 s it froze its busy lane, and sent the batches again.
A lane fills in about as long, so we first blamed the change of lanes, until we read the gateway's log. The planner's tests had a perfect clock. Our own clock must now agree.

**The pad's hash tree** was built at a lane's first batch. On a busy machine that batch took 10 to 70 ms to sign, and with the tree built when the lane opens, 1 to 8 ms.

We had also suspected the verifiers' 64 KiB/s of unpaced replies, the gap report and the wait for a new lane. We found no sign of them, and changed none.

## When nodes fail or starve

These were found or checked in the planner's tests, on virtual time.

| cause | change |
|---|---|
| On a starved machine, late probes had lanes frozen before a batch could finish, and second copies added to the load. One upload went through 260 sectors | Silence is judged against the typical probe, a silent node's lane has 4 s more, and hedging backs off when all three nodes are late. The clock above was probably a cause too |
| With four regions, three sectors in four have a node in any one | Under a steady load a spare lane is kept outside each region. It costs up to 16 sectors' fees and three more lanes' rent, so an idle gateway does not do it |
| A late lane's newest batches are unsigned by all three nodes, so its sound nodes were avoided too | Only the nodes that its first unmasked batch waits for are blamed |

For a paused region, hedging sooner when a probe is overdue took one seed's p99 only from 0.98 to 0.95 s, and preferring other regions did nothing for it. Blaming the right nodes took it to 0.68 s. The worst of 12 seeds is 0.76 s.

## Other loads, one run each

| | p50 and p99, s | target |
|---|---|---|
| nine faults in 126 s: a verifier, a busy node and a region, each killed, paused and cut off | 0.25, 0.84, none refused. Our time limit ended it before the files were read back | 0.5 to 1 |
| 0.1% loss | 0.26, 0.42 | |
| the kernel's default TCP settings, with BBR | 0.25, 0.42 | |
| seven verifiers | 0.25, 0.36 | |
| about 150 files of 1 MiB, after 100 that were not timed | 0.28, **0.66** | 0.5 |
| about 30 files of 8 MiB, likewise | 0.41, 0.58 | 0.8 |
| one upload after 15 idle seconds; an hour was not tried | 0.24 | 0.5 |
| `aws s3 sync` | 36 files a second | 30 |
| `put` of 10,000 small files | **860** a second | 1,000 |

At 250 uploads a minute the planner's tests take 3.13 disk bytes a byte for files of 100 kB, and 3.95 for files of 10 kB, each of which has a batch of whole pages to itself. The target is 3.5.

## Against release 0.1

We ran `small day --seconds 30` on b1aef5fb and cde83832 in turn, on that machine. No upload was refused, and no read was wrong.
Our time limit stopped the release's first two runs. That lost the first one's figures for small files, and the second did not read its real day back. No other run lost a file.

| | b1aef5fb | cde83832 |
|---|---|---|
| small files: p50, s | 1.33, 1.29 | 0.25, 0.25, 0.25 |
| small files: p99, s | 2.72, 3.48 | **0.44, 0.34, 0.41** |
| small files: p99 read, s | 0.45, 0.35 | 0.11, 0.11, 0.22 |
| a real day, all sizes: p50, s | 1.63, 1.57, 1.61 | 0.64, **3.59**, 0.52 |
| a real day: p99, s | 7.7, 6.0, 8.5 | 4.5, **9.9**, 3.1 |
| a real day: p99 read, s | 3.1, 2.7, 3.4 | **3.9, 9.4**, 0.54 |

We have not looked into the real day. It began while the nodes still lacked much of their stock of pads, so the pacing may have moved that work into it.

One more run of cde83832 gave nine faults 12 s each, and mended each after 6 s. Nothing was refused or lost. It counted one fault against a node, and did not record whether that node had been harmed.

| p99 and the longest, s | killed | paused | cut off | target for the p99 |
|---|---|---|---|---|
| a verifier | 0.31, 0.32 | 0.46, 0.48 | 0.39, 0.45 | 0.5 |
| a node | 0.70, 0.76 | 0.70, 0.91 | 0.27, 0.29, so probably not one in use | 1 |
| a region | 0.53, 0.70 | 0.60, 1.00 | 0.74, 1.16 | 1 |

## What remains

- Without loss or faults, the slow receipts all fall about 10, 20 and 30 s into a run. Both BBR's stalls and the change of lanes have that period, and we have not told them apart.
  Verifiers' replies and the lease question still have no second connection, and theirs all become busy together, so they may stall together. They are short, so Reno on those sockets is the next thing to try.
- On a starved machine, one chaos run still opened 250 sectors for 422 writes. A declined first batch costs the lane and its sector, which may be why.
