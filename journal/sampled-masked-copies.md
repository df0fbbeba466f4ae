# Sampling masked copies

**The problem.** Before a receipt, f+1 verifiers fetched each of three masked copies and as much of its pad. That is 12 bytes for each lab byte with four verifiers, and 18 with seven, and decoders could not take it. So more nodes added no throughput.
The checks also shared one pool, so hundreds of hanging nodes could hold up every receipt.

**Why a sample is enough.** The full check never stopped a cheater, who could pass it and drop a page a moment later. What it did was make the commitment true, so that later draws needed only a path to it.
Without it, committed junk would pass every draw. So every masked opening now shows a chunk of the copy and of the pad, with proofs to the commitment, the pad's root and the batch's hash. A false chunk then fails exactly as a missing one does.

| choice | options | why |
|---|---|---|
| how much an opening shows | a leaf of 64 bytes, a chunk of 1 KiB, a page | A chunk is the least that BLAKE3's tree proves |
| where the node gets the two proofs | hash the batch and the pad for each draw; store both trees; keep them in memory from the pages up | Hashing reads up to 32 MiB a draw, and storing changes the files' format. In memory they take 1/64 of the bytes, and a restart reads the tail once |
| batches from release 0.1 | tie them too; go by the release that a node announces; go by the round of the upgrade | The first faults nodes that have yet to upgrade, and any node could announce an old release |

**What it costs.** A masked draw reads two pages and not one, and a rotten pad can now miss a draw. A node unmasks and hashes its copy once more before it signs, since nobody else would notice a bad bit in time.
A false batch used to forfeit one segment's collateral. A report does not tell a false opening from a missing one, so now the batch is only refused, or the node fails the window.
A first challenge costs the same whatever the batch's size: four openings from each of three nodes to every verifier. For a batch of a few pages that is more than the full check fetched.

## What it gained

`cargo xtask wan fill --seconds 15 --nodes 4`, with test-profile builds and the cheap seal, pinned to four cores of a busy machine. The builds ran alternately, and each run saved 550 to 710 MB. The figures are for all four verifiers together.

| | before, two runs | after, three runs |
|---|---|---|
| bytes received for each lab byte | 39.8, 35.2 | 18.1, 18.1, 14.3 |
| CPU seconds a GB | 191, 160 | 126, 134, 97 |

The bytes include seals and pads, which come after or before any receipt. We did not count those before a receipt apart. They are 48 openings of under 4 KiB for each batch, so under one byte for each lab byte in any batch of 200 kB or more.

**The target of 20 CPU seconds a GB is missed,** and so short a run cannot show how far, since consensus and slots cost the same however little is saved. In one profile of the new build, the decoding threads took 20% of the verifiers' time, and the runtime's threads 56%.
The cheap gains that we saw in the decode path were small, and we made none: copies on the runtime's threads took 5%, and checking that a pad is all zeros 1%.
