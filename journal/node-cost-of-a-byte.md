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
