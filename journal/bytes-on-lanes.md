# Bytes on lanes

**The problem.** Nothing about large loads had been measured on [lanes](../docs/design/lanes.md). The targets, across regions with a seal of one round, are 200 MB/s sustained, one file at 220 MB/s,
and 8, 90 and 20 CPU seconds a GB at the gateway, the nodes and the verifiers. **None of them has been shown.**

## The roofline

| resource | for each GB of lab data | limit on one machine of 32 cores |
|---|---|---|
| the seal, in full lanes with AVX-512 | 52 CPU seconds | 610 MB/s |
| all roles at their targets, and the forwarder that delays packets | 118 and about 30 | 215 MB/s |
| the disk: masked and sealed on three nodes, and the spool | 7.3 GB written and synced | 65 MB/s on a shared disk that synced 0.49 GB/s, and 190 on a quiet one at 1.4 |

So one machine with one disk cannot sustain 200 MB/s, whatever the code does.

## What we measured

These are release builds under `tools/wan`, with 8 nodes, since the pads of 16 did not fit on the disk. The nodes had made their stock of pads first.
None has the later [changes to connections](congestion-windows.md).

| | machine | before | after |
|---|---|---|---|
| `put` of 1.6 GB, MB/s | quiet, no AVX-512, alternately | 63, 104, 51 | 104, 100, 59 |
| `get` of it, while it is being sealed | the same | 247, 232, 336 | 170, 303, 133 |
| `put` of 1.6 GB | AVX-512, load average 370 and 870 | 41 | 42 |
| 20 s of a real day: p50 and p99 receipt, s | AVX-512, load average 920, 28 cores | | 0.56, 2.3 |
| its p99 read, s | | | 0.65 |
| its CPU seconds a GB, with 5 GB read for each one saved | | | 32, 183, 72 |
| its peak memory, MiB | | | 2,091, 1,530, 1,125 |

No finished run refused an upload, lost a file or faulted a node. **The large file is no faster end to end,** and its `get` may be slower, though the ranges overlap.
Six fillings of 24 s on the quiet machine gave no figure, because our time limit ended each run before it had been sealed and read back.

## Each change

| change | how we knew | gain by itself |
|---|---|---|
| Draw a sector for each 16 MiB that waits | A gateway had 452 MB waiting, a window of 21 batches and none in flight | In the planner's simulation, with a limit of 28 more, 1.6 GB went at 378 MB/s instead of 299. Over a thin uplink 4 GiB took 85 sectors instead of 67. The limit is 24 |
| Check votes on threads that sleep when idle | The pool for lanes spent 16% of a verifier's time in the kernel, and 9% on its work | Verifiers took 34.0 and 33.5 CPU seconds for 15 s of small files, instead of 38.2 and 40.5. That build also had the next two changes |
| Check pads for zeros with vector instructions | 4.3% of a verifier's time during a large file | not timed |
| Grow a body's buffer eightfold | Copying was 7.5% of it | not timed |
| Write at most 32 MiB of sealed segments at once | Nothing bounded those writes, and a batch of seals is 256 MiB | not timed |

## What we tried and left out

- **A window that grows by three for each quick batch.** In the simulation it gained nothing alone, and 9% beside the sectors. It would overshoot further on a full link.
- **Four worker threads instead of 32.** Wake-ups are a fifth to a third of a gateway's and a verifier's time, but this saved 2 to 4%.
- **ChaCha20 with AVX-512** would save 4 to 10% of a gateway's time. It needs `--cfg chacha20_avx512` for the whole build, and was not turned on.
- **Fewer passes over a masked batch.** All BLAKE3 together is 6 to 7% of a node's time, and the seal 55%.

## A wrong guess, and what to look at next

We expected sectors to be the large file's limit. But 1.6 GB takes 36 pads on each of 8 nodes, which is exactly what a large file may have of their 48.
In both traces the node that we watched was down to 4 free pads before the end. So the last segments probably waited for seals, which would explain the two speeds. Repeat it with 16 nodes.

- `put` ends by syncing the whole file system that holds its receipts. On the busy machine 10 s or more passed between the last batch and its exit, and we suspect that sync.
- A third of what the nodes sealed during the large file was new pads, which a long run would make only once.
- Page faults are 8 to 11% of each role's time, on a machine that was short of memory.
- Not measured: the sustained rate, CPU time without reads, a stock client's large file, and the share of the cores that the real seal uses.
- Unchanged: the default `queue_bytes`, the spooling of a single put, and that decoders do not check pads.
