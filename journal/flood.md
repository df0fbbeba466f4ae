# The flood

*The pauses and priorities of repairs have been removed, and idle time no longer comes from `/proc/stat`. See [the flood with tails](flood-with-tails.md).*

**The problem.** The stated time is `repair_after` + 1 windows, plus twice the bytes lost over the spare sealing rate. The lower that rate is put,
the easier the promise, so how it is measured decides whether the check means anything.

## The spare rate

| option | |
|---|---|
| surviving nodes x `seal_threads` x one core's rate | counts 80 cores on a machine that has 32, since a devnet's nodes share them |
| cores x one core's rate, from `calibrate` | one core alone is quicker than each of 32, which share execution units |
| what the repair achieved | can never fail |
| **a full batch on every core at once, x the share of cores that the undisturbed traffic leaves idle** | chosen |

Idle time comes from `/proc/stat`, so it also sees other work. With under a tenth idle the stated time is too long to fail, and the run is refused a verdict.
One thing flatters us: a destroyed node's cores stay on the machine. The share of spare power used is the bytes lost, over the time from the first repair
to the last, over that rate.

The undisturbed p99 leaves out uploads that the outage caught in flight, which would raise it. It is held against the worse of two: all uploads since the outage,
and those since the first repair. The 2 GB are large files that the traffic does not read; every one is read back at the end.

## Priority alone is not enough, and pausing was too much

Full size, release build, on 32 quiet cores of a Zen 5. No run lost a file, faulted a survivor, refused an upload or read a wrong byte.

| | repair at the lowest priority (d45540d, as built) | and pausing while the machine is crowded (0d18ffd, taken out) |
|---|---|---|
| lost; spare rate | 1,245 MB; 17.6 MB/s | 1,268 MB; 22.6 MB/s |
| first repair, last, stated time | 30 s, 106 s, 222 s | 32 s, 152 s, 192 s |
| idle during the repair; spare power used | 1%; 93% | 17%; 47% |
| p99 receipt, undisturbed and in repair | 5.26 s, **9.78 s**: 1.86 times | 5.33 s, 5.46 s: 1.02 times |
| p99 read | 146 ms | 39 ms |

The first failed. We had expected two threads of one physical core to be the trouble, but a seal on a full machine is about 1.4 times a lone one, and these were nearer twice. Our reading, which we did
not trace, is that with no core idle the kernel wakes two upload seals on one core and is slow to part them. The stated time allows repair to take twice as long as it could, so it need not
take every core. So in 0d18ffd a restore looked at the count of running threads every few milliseconds, and paused while over seven eighths of the cores were wanted, working at least an eighth of its time.

**That passed here, and we took it out.** We had reasoned that a crowded machine has nothing to spare, so that no stated time could bind. But a whole network on 8 cores is nearly always
crowded by that count, and [six of seven storms there](final-check.md#0d18ffd-fails-the-stated-time) then missed the stated time, which is a promise; the 1.5 is only a target. 

## Pausing down to a reserve

The floor in 0d18ffd was an eighth of the thread's *wall* time. On a crowded machine the kernel already gives a nice-19 thread little of that, so the two brakes multiplied. And it
paused small batches, which are all that a storm on 8 cores has, though they cost the machine almost nothing.

| option | |
|---|---|
| work at least half the time | 40 restoring threads would still want 20 cores, of the 12 to 17 that are spare |
| one thread in each node never pauses | likewise 20 cores, since a devnet's nodes share a machine |
| `SCHED_IDLE` | keeps the kernel's placement good, but leaves repair almost no share, and a thread cannot leave it again |
| **pause only while the batch's time on a core is ahead of sealing its segments one by one** | chosen. The others were weighed by arithmetic only |

A lone segment never pauses, a starved thread never pauses, and a full batch can go down to a seventh of a core. Crowded at first meant over fifteen sixteenths of the cores.

| | |
|---|---|
| the eight `rig` storms on 8 cores, same seeds (a95f8bc) | all pass; a node is rebuilt in 61 to 129 s, where it took 139 to over 240 |
| the flood (7ffdb17): lost; spare rate | 1,165 MB; 42.7 MB/s |
| first repair, last, stated time | 39 s, 103 s, 135 s |
| idle during the repair; spare power used | 17%; 43% |
| p99 receipt, undisturbed and in repair | 3.74 s, 4.72 s: 1.26 times |

That run also had quicker kernels and a gateway that packs better, so the 1.26 is not the pause's doing alone. It keeps the stated time only because repair began before the four windows
that the promise allows for: the 43% includes a last wave with most nodes idle, but a long flood needs 50%, and this run does not show that.

**On a slower host it failed.** Later the same machine sealed 49 MB/s and not 80, and the traffic alone left 30% idle and not 53%. The p99 then rose 1.89 times (5ada976). We blamed the threshold,
and put it back to seven eighths, which on 8 cores or fewer is the same number. That gave **1.54, still a miss**, in 151 s of a stated 215. Only 6% was idle in both runs.

## A smaller reserve

This time we traced it, from each sealing thread's `/proc/PID/task/TID/schedstat`. During the repair an upload's seal ran for 3.6 s where it had run for 3.4, but it also *waited* for a core:
0.7 s on average and up to 2.5 s, where it had not waited at all. That happened only while nothing was idle, and then restores had 9 to 11 cores. So their reserves did bind, and
the kernel does not keep a low priority out of the way on a full machine.

| | all cores seal | p99 receipt, undisturbed and in repair | rebuilt; stated | idle in repair |
|---|---|---|---|---|
| as before: a full batch keeps a seventh of a core | 66 MB/s | 4.99, 6.55 s: 1.31 times | 138 s; 169 s | 11% |
| no pausing: an idle-class thread, and a second to keep that reserve (9b4733c) | 55 MB/s, then less | 5.19, **42.9** s | 146 s; 184 s | 0% |
| a batch of n keeps 1/n of a core (ee7f287, with [roaming](roaming.md)) | 73 MB/s | 4.25, 4.32 s: 1.02 times | 124 s; 160 s | 18% |

One run each, and the host's speed differed, so the last row was also the luckiest. **Wrong guess:** that `SCHED_IDLE` would let repair take every core for nothing. Seals waited as long beside idle-class threads as beside
nice ones. Once receipts were late, the gateway took the tenant for bulk, and bulk was idle-class too. The trial is out of the tree.

**The smaller reserve is out too.** On a machine that stays crowded it [missed the stated time](final-check.md#ee7f287-fails-the-stated-time), as 0d18ffd had, and a promise outranks a target.
No fixed share has served both. Next to try: a reserve that grows as a repair uses up its stated time.

We tried to tune on a quarter of the traffic and 8 cores. That gave no verdict, old or new: segments leave half empty at that rate, so the cores were 98% busy before the outage.

## Earlier runs

Neither is a verdict.

**Small, on a shared machine** (dev profile; `flood --stored-mb 100 --seconds 15 --uploads 1000 --reads 2000 --nodes 12`). Other work took the load average from 51 to 190 meanwhile.

| | |
|---|---|
| bulk segments sealed in lanes | 97% |
| lost; spare rate | 83 MB; 32.9 MB/s x 26% idle = 8.6 MB/s |
| first repair, last, stated time | 35 s, **127 s**, 99 s |
| idle during the repair; spare power used | 0.04%; 10% |
| p99 receipt, undisturbed and in repair | 5.6 s, **40.3 s** |
| files lost, survivors faulted, uploads refused, wrong reads | 0, 0, 0 of 2,146, 0 of 4,799 |

It failed both timings. The cores that were spare when measured were gone when needed, so it cannot tell our slowness from the machine's.

**Full size, on 32 quiet cores without AVX-512 IFMA**, before that processor had lanes. Every seal was a lone one and took 19 s, with 96 threads on 32 cores:
4 MB/s in all, so filling needed 25 minutes. It was stopped after 11, before any outage. We had known that some machines lack IFMA and checked only afterwards; the tool
now says first how long filling will take. In that time the gateway closed 147 sectors early, and nodes abandoned 382 seals beside the 2,785 that they finished.
Moving away from a lagging node seems to waste work when every node lags.

A node that sits on a repair is [overtaken](abuses.md#idling-on-a-repair). The full size is in [the flood at the ledger](flood-at-the-ledger.md).
