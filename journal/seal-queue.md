# The seal queue: measured pace and deadlines

## The problem

Unharmed nodes [sealed late](bug-busy-node-seals-late.md) in the scenarios `eclipses` and `absence`. Two fixes for that had made the standard run much worse without AVX-512.
One was a latch: a single slow quarter of a second marked a batch late for good, and labs' reads then ran at the lowest priority. The other was a busy loop of 20 ms that guessed the node's share of a core.

## Why those scenarios seal late

We logged each stage of each seal in the old code, on two cores of a machine with a load average of 110 to 230. These are 30 seals at the start of `eclipses`, in ms.

| | filling | asking the time | queue and seal | checking | storing | committing |
|---|---|---|---|---|---|---|
| median | 811 | 11 | 340 | 1 | 10 | 152 |
| slowest | 1,230 | 27 | 793 | 12 | 25 | 234 |

- A seal there costs 35 ms of CPU time, and usually took about 300. All the unfinished segments of a burst become complete within a slot or two, so up to nine nodes seal at once on two cores. The ledger leaves them 0.5 to 1 s.
- **The nodes had not taken too much.** The slow batches had one to three segments, of a ration of 16 or more. Syncs, which we had also suspected, took 10 ms.
- Beside two busy loops, the same burst every few seconds failed 5 verdicts of 288. The slowest seals were lone ones that took 1.5 to 2.5 s, and commits took about 1 s.
- The node added to it: fixed waits of 25 and 50 ms, and the two probes, which by arithmetic take up to half a core among nine nodes.

So no ration that admits one segment can prevent this. The node can only keep out of its own way: the waits are now fractions of a slot (6 and 12 ms there), and the busy loop is gone.
`absence` held in the one run that we traced, with the same pattern. We did not catch a late seal on an idle machine, so the cause there is inferred.

## The design

Running seals measure the pace. One forecast lays all that has a deadline on the threads, earliest first, and gives the least slack. [The guide](../docs/operations/node.md#pads-and-tails) lists what depends on it. Nothing is latched.
The policy has no clock, and `seal_queue/queue/tests/simulation.rs` runs it on virtual time with four processors, up to four shares of cores and 20 seeds, under bursts, slowdowns, restarts and floods of repairs.

## What each part gains

In the simulation, as the design stood when each was added:

| change | without it | with it |
|---|---|---|
| The width of a batch comes from the forecast, and not from its own deadline alone | late seals under plain bursts, and in dozens of runs with restarts or slowdowns | none, together with the next |
| Time is reserved for segments that are still filling | 32 late with restarts, and 15 with slowdowns | none |
| The forecast counts the lanes that repairs take in a tail's batch | 7 late in the first run that showed it | none |

Pausing a less urgent batch replaces the extra threads that late seals used to get. We did not measure it by itself.

The standard run, on 32 cores of Zen 3, with every run that we made:

| | refused | p99 receipt, s | p99 read, s | nodes' CPU s a MB |
|---|---|---|---|---|
| b1aef5fb | 167, 354, 0 | refused, refused, 0.40 | 2.2, 2.1, 2.6 | 18.5, 19.1, 18.1 |
| A: the forecast, a larger ration, and seals always at normal priority. These alternated with the row above | 0, 0, 0 | 0.42, 0.38, 0.44 | 0.37, 0.54, 0.48 | 17.6, 17.3, 17.6 |
| B: A, but seals give way while they have slack, and readers only below 1.5. **The host was starved:** its CPUs waited 374 and 185 s, against under 7 s in all other runs | 395, 0 | refused, 0.53 | 0.34, 0.40 | 21.6, 21.8 |
| C: B, with the ration of a quarter of a window, as a trial | 0 | 0.22 | 0.10 | 17.3 |
| **C, as it is now** | 0, 58, 0 | 0.26, 1.46, 0.46 | 0.13, 0.14, 0.15 | 16.9, 17.7, 17.5 |

B's host hides how the gain from A to C divides between the priority and the ration. We chose C on its one trial, and the three later runs show that it was a lucky one for receipts.

## What we removed again, and got wrong

- **Seals at normal priority** (A) are simpler, and we guessed that the run left cores idle. It keeps nine tenths of them busy, and receipts and reads missed their targets.
- **A larger ration** let a processor without AVX-512 owe one and a half full batches, up to half a window. In the simulation an overloaded node then used 75 to 100% of its cores' rate, where it now uses 46 to 94%.
  But it halves the slowdown that a node survives, and a node that has used it is always near its least slack: in B, about 700 reads ran at the lowest priority, and in C none.
  With AVX-512 the quarter already gives 100%. It is in the history, for whoever needs full lanes on `rig` without AVX-512.
- **One sample could stop all uploads.** We had lowered the limit for a lone seal from three eighths of a window to a quarter, and let one sample decide. Nodes that shared a crowded core then refused everything. Both are as they were.
- When the simulation first failed with low priority, we blamed a limit on paused batches. A trace showed that the forecast had miscounted a batch that tails share with repairs.

## What is left

- A later run of `absence` showed [a cause in the ledger](bug-no-time-to-commit.md), which is fixed.
- **Reads meet their target, and receipts do not always.** The likely cause is the ration's [thin margin](seal-ration.md#the-result) on such a processor, since A never refused and needed a third as many sectors.
  The next thing to try is B on a quiet host, or a ration between the two.
- `eclipses` held in all six runs with B or C, at load averages of 50 to 590. That is too few to call the bug fixed.
- A node whose cores are taken away after it has signed can still be late. Design A failed one verdict of 556 in one of four runs of `eclipses`, at a load average near 400.
- A node with part of a core cannot tell whether a slowdown comes on top of its neighbours' sealing or in place of it. The simulation shows late seals there if the machine gets many times slower, so that test uses whole cores.
- Nothing here was timed with AVX-512.
