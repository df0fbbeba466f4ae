# The storm with data roots and lanes

## The question for more machines

Can seven verifiers with the whole ledger certify a peak hour's 833 batches a second while they check 3,000 nodes' proofs, and if not, how many? At that load, is any honest node faulted,
how long do receipts take as a window closes, and how soon is a killed verifier back?

One machine cannot say. There, one verifier took 15.9 GiB just to load the ledger, so seven need over 110. At 42 batches a second from 150 nodes, each verifier took 0.44 cores and the swarm 1.2,
so the peak should take up to 8 for each verifier and 23 for the swarms, beside the 40 that they used up in the last storm. The smallest cluster is therefore seven verifiers and twelve swarms of 8 cores,
which is the largest machine on offer, and two machines of 4 for the real nodes and the gateway.

## The data roots stay in memory

The storm's sectors now have 12 segments, which makes 4 TB a node and 240 million roots. The checkpoint is 12.8 GB. One release build loaded it in 45 s, from a file in memory on a busy machine, and then held 15.9 GiB.
The kernel's clearing of fresh pages was 42% of that CPU time, decoding about 20%, and hashing 6%.

Neither way of moving the roots out was built, so their figures are arithmetic.

| option | gain | why not |
|---|---|---|
| Copy them to a scratch file while loading, and keep an offset for each sector | about 8 GiB, which still leaves about 12 under this load | Each restart would write 8 GB more, and is already too slow. Roots saved since the start would stay in memory |
| Read them from the checkpoint's pages | the same, and a restart need not decode them | This is the better design. But the state's digest, each checkpoint, backups and the eight checkpoints served to peers all read those pages and cannot fail today, and the store has one exclusive connection and only the latest pages. We had no time to test that against damage |

## The run

It used 4bdddc84's verifiers. [The figures](../docs/reference/scale.md#the-storm-at-the-verifiers) are in the reference. It failed, and was not repeated.

A first attempt never reached a slot. Writing the checkpoint in one transaction takes twice its size, which filled the verifiers' 25 GB disks, so the seeder now writes the roots separately.
A verifier that rejoins also writes a local backup, which would not fit, so none lost its disk. The seven cold starts took 62 to 100 s.

| during the ramp: batches a second | p50 | p99 | the first verifier's cores |
|---|---|---|---|
| 57 | 1.47 s | 6.7 s | 2.8 |
| 119 | 1.16 s | 5.5 s | 3.4 |
| 223 | 0.93 s | 5.0 s | 4.0 |
| 299 | 0.81 s | 6.8 s | 4.5 |
| 388 | 0.80 s | 6.6 s | 4.9 |

We expected quick receipts until the cores ran out. They were never quick. The early readings include opening 1,000 lanes and dialling, and a quarter of the sectors had a node on a starved swarm, so they do not show what a calm network does at those rates.
A swarm whose sectors avoided that machine had a p50 of 1.2 to 1.6 s and a p99 of 2.9 to 4.4 s just after the ramp.

At about 350 batches a second, three seconds of `perf` on one verifier's VM gave 44% to the threads that serve calls and check lanes, 18% to the tunnels, 11% to proofs and 8% to blocks, with 15% idle. No function had over 5%.
Applying blocks took about half of the wall time, at 0.12 s each. Later the rate fell below 200 while those VMs grew more idle, so their cores are not the whole cause. We did not find the rest.

| honest nodes with faults | their machine |
|---|---|
| 53, from slot 38 on | Its host took 36% of its CPU time on average, and it was 7% idle. The three whose faults we read were silent |
| 7, from about slot 800 | Its host took over half of its CPU time in those minutes |
| 494, from about slot 840 | Two swarms ended with "No space left on device". Each failed batch ends a lane, and every segment is sealed into a whole file, however empty |

After those deaths many slots were void, and the window was still open at slot 956. The referee needs every swarm for its report, so we stopped there.
Verdicts, receipts at the close, the starving, the real gateway's figures and the read-back were all lost with it.

## Left open

- Whether the 60 were really late. The swarms now time their proofs, but this run has not been repeated.
- Why the rate fell in this run. [Later runs on one machine](bug-storm-faulted-honest-nodes.md) found a likely cause in the synthetic gateways, and held 83 batches a second.
- Each verifier reports each busy lane once a slot, so the blocks' work follows the number of lanes. Real gateways may keep fewer than the storm's 16 each.
