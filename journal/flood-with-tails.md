# The flood, with one seal queue

**The problem.** Repairs now share a node's seal queue with its tails and pads, and no flood had been run that way. The model still gave each repair lanes of its own and sealed uploads for nothing.
On 150 machines it had predicted 28 and 48 s for floods that took 77 and 78.

## The model

It now runs the node's real queue and ration (e8b399d), so tails, half-empty lanes and busy nodes cost what they do on a node. Pads are still made beforehand, and the node's rule of sealing early when they run short is not in it.

| 2.4 MB/s a core, a decode of 250 ms, three cores | rebuilt after |
|---|---|
| 3,000 nodes, 805 TB, before copysets, saved turns and the model's ration | 13.69 h. The longest block took 1.84 s of its 2, on a crowded machine |
| 300 nodes, 80 TB, with all three (3b1747e) | 13.50 h |
| 60 nodes, 16 TB, likewise. That draw lost 1.4% more than its share | 14.00 h |

The 2.4 was [measured](seal-memory-layout.md) on one host only. The other rates in the guide were run with those 60 nodes, some of them at the lowest priority, where blocks took over a slot and so failed the run. That does not change virtual time.
The full size took 47 minutes and 3 GB in the dev profile.

## Two changes that it suggested

For ten nodes lost of 150 under a full day's uploads, the model gave 11 to 16 minutes, all of it spent waiting for a few repairs on busy nodes.

- **Dealing.** Random dealing gives some node two or three repairs while most have none, so a repair now goes to a node with the fewest. That was already in when the 11 to 16 minutes were taken.
- **Saved turns.** A busy node gave a repair every fourth batch, so one replica took eight. A node now earns those turns whether or not it has repairs, and keeps up to two. Its share for repairs in a long flood is unchanged.

With both, and with the gateway's appends spread over more sectors and held to the ration, the model gives 8 to 9 minutes. We did not measure those apart.

## Real floods

All on `rig`, in the dev profile, on three threads of a crowded machine: `cargo xtask flood --nodes 4 --regions 4 --stored-mb 50 --uploads 300 --reads 1200`. The last stored 150 MB.
A first try with six nodes beside other work never finished filling, since each node had a quarter of a core and a ration of one.

| | refused | rebuilt; stated | p99 receipt, times the undisturbed | first repair to last | the model's median of nine seeds, and range |
|---|---|---|---|---|---|
| before the fix below | **26** of 753 | 150 s; 289 s | infinite | 71 s | 91 s (60-110) |
| the same, run again to trace it | 0 | 174 s; 289 s | 1.32 | 75 s | 86 s (57-98) |
| after | 0 | 154 s; 289 s | 1.32 | 44 s | 39 s (33-56) |
| after, with 125 MB lost | 0 | 167 s; 366 s | 1.25 | 79 s | 109 s (78-151) |

**The refusals.** A running batch counted in full against the ration as soon as one tail rode along in it, although the ration already leaves a quarter for repairs. So a repairing node had a ration of one to three for much of the time.
Now only the tails' lanes count (b48ab59). During the repair, nodes had no pad to lend in 31 of 87 samples before, and in 4 of 46 after. The second run passed without the fix, so those samples are the evidence, and not the exit codes.

**The prediction was within a quarter in two runs of four:** +28%, +15%, -11% and +38%. It was given `--cores 0.51`, which is each survivor's third of what work at normal priority left.
These nodes share their cores, so one that has the most to do takes the others' share, and the model cannot. We take that for the cause, and have not shown it. Separate machines do not have that freedom.

**The tool changed too.** The spare cores are now those that the network's own processes leave, since other programs lengthened the stated time. The filling is sealed before the undisturbed minute begins,
and uploads that the outage caught in flight count as disturbed. `fleet` is now held to the 1.5 as well. Its reading back, which timed out with 800 requests at once, now has 256 at most.

**Left open.** A node seals early for lack of pads only while its queue is idle, so one short repair can keep it from doing that on another thread.
