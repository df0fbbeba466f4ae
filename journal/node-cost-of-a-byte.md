# What a byte costs a node

## The problem and the roofline

At a seal of one round, nodes took 204 CPU seconds for each GB of lab data. Sealing three replicas in full lanes takes about 50, and hashing, masking and TLS about 13.
The rest is empty lanes, pads, fresh memory and repeated work. Disk writes cannot fall below about 6.1 bytes a byte while each replica is written masked and then sealed.

## What changed

- A read of masked bytes unmasked their whole batch. It now unmasks only their pages, and proves them with the tree that openings use.
- A read of sealed bytes hashed the segment to check it, and again to build its trees. It now checks the trees' roots.
- A segment was unmasked once to look for damage, and again to seal it. The first now happens only if it is still unsealed after a thirty-second of a window.
- All the segments of a batch were checked at once, each with a second buffer. They now take turns.
- A seal of under a slot counted as so quick that 8 pads would do, which at one round could mean 1.4 s. It must now take under half a second.
- Seals stopped waiting for each other when a third of the pads were left, but new pads filled their empty lanes only from a quarter. Both now happen at a third.

## Results

These are single runs of the test build, with `production` at one round and 32 pads a node. Three nodes, the verifiers and the gateway shared four Zen 5 cores of a machine with a load average of 70 to 100.
The second build also samples masked copies, so **the last two rows are not the gain of these changes alone**. We did not measure the last four changes one by one.

| | before | after |
|---|---|---|
| the nodes' CPU for a read of 4 KiB in a masked file of 7 MiB | 17.0 ms | 0.7 ms |
| the same in a sealed segment | 31.9 ms | 24.3 ms |
| their CPU for a file of 480 MiB, until it is sealed | 176 s a GB | 140 |
| a node's peak memory | 2.3 GiB | 1.8 GiB |

A fresh network on those cores, with no limit on pads, took 2.7 GB in a filling of 140 s, and sealed it all with no fault. Its nodes used 139 CPU seconds a GB, and one peaked at 3.8 GiB.
A third of what they sealed was their 260 pads, which are made only once. The seal's kernel had 51% of their time, BLAKE3 7%, the mask 5% and decoding 4%.

## What we did not do

- **Decoding part of a segment.** At one round a label may depend on few enough others, but at 26 it depends on all. It would speed up only the benchmark.
- **A larger cache of decodes** would hold much of a short run's data, and little of a real archive's.
- **The larger ration of [variant B](seal-queue.md)** needs a processor without AVX-512 to judge, and owes more than the quarter of a window that the ledger guarantees.
- We did not measure the share of the cores that the real seal uses, or the disk's writes.

## Restarts

We expected to need a change so that a short restart costs nothing. But verifiers already repeat a challenge eight times within its deadline, which is 5 s on `production`.
With that slot and deadline, segments of 1 MiB and windows of 80 s, four nodes were stopped or killed 20 times for 2.8 s during uploads. No challenge was missed, and all 12 verdicts were passes.
That was before masked copies were sampled. A node must now unmask a batch before it can first open it after a start, and we did not time that with a large tail.

## A second pass

We profiled `fill --seconds 20` on 8 nodes across regions, at one round, on 12 cores of a busy machine, with [the larger stock](stock-of-pads.md). Nodes took 130 CPU seconds a GB, of which the seal had 54%, and verifiers 42.
About a sixth of that was new pads. The aims outside the seal were 25 and 15, and **we missed both.** No one cost is large.

| share of the samples | nodes | verifiers |
|---|---|---|
| BLAKE3 | 6.8% | 9.0% |
| clearing new pages | 5.5% | 4.0% |
| switching and waking threads | 5.8% | 17.7% |
| decoding | 2.4% | 9.8% |
| copies outside the kernel | 2.3% | 5.0% |

| change | its gain |
|---|---|
| Nodes, verifiers and decoders keep freed memory for 20 s instead of 4. | Clearing pages fell from 4.0% of verifiers' samples to 0.2%, with the same peak memory. The totals moved less than the noise, and the nodes' profile of that run was lost. |
| The trees of 16 blocks or pages are hashed side by side. | The root of 16 MiB takes 6.6 ms instead of 10.5 when sealed, and 7.2 instead of 11.2 when masked. Each is the best of 15. |
| Unmasking checks the pad only if the batch's hash is wrong. | It saves one of a node's 15 passes of BLAKE3, by the code. It was not timed. |
| A full batch is sealed, and a stored segment served, in the memory that it was read into. | It saves four buffers of a segment for each replica, by the code. It was not timed. |

**All four together changed the totals by less than the noise.** In one more run, nodes took 127 CPU seconds a GB and verifiers 42, and it saved 2.57 GB against 2.56.
At nodes BLAKE3 fell from 6.8% to 5.7%, and clearing pages from 5.5% to 2.5%. A batch of seals had 13 segments on average, with those of the first pads and of the end of the load.

On a disk, with no pads being made, nodes wrote 6.98 bytes for each of 0.45 GB, partly filled segments included. So a lane no longer writes a spare pad.

Decoding now prefetches four parents and not three. These are the medians of seven decodes in turn, in ms, on one shared core of a busy Zen 5.

| kernel, segment | three parents | four | four, with one prefetch for each label |
|---|---|---|---|
| `ifma`, 16 MiB | 191 | 193 | 199 |
| `ifma`, 32 MiB | 311 | 317 | 317 |
| `vaes`, 16 MiB | 574 | 443 | 452 |
| `vaes`, 32 MiB | 1,199 | 929 | 886 |
| `adx`, 16 MiB | 801 | 702 | 709 |
| `adx`, 32 MiB | 912 | 779 | 784 |

**What failed, or was left.**

- Giving a verifier's main runtime one thread did not remove its wake-ups. They come from the sockets too, which TLS reads about 4 KiB at a time.
- mimalloc reads a size in its environment as bytes, and in its interface as KiB. So our first two runs gave back all memory at once, and cost nodes 165 CPU seconds a GB.
- We kept the hash of a batch after it is masked, the check of a segment before it goes to a verifier, and the decode before masked pages are deleted. Each notices damage that nothing else would at that moment.
