# Refusing uploads by their expected wait

*This page describes the code at b08ee0dd. [One admission controller](admission.md) has replaced its rules for refusing uploads.*

The first design is described first. [The second](#the-second-design) replaced it.

**The problem.** A tenant's queue of uploads was bounded in bytes, at 272 MiB or more. On a network that seals under 1 MB/s that is minutes of work, so uploads waited past their clients' 60 s, and were then saved for nobody.

**The choice.** The gateway measures what the network saved in the last 10 s, and refuses an upload that would wait for over 20 s at that rate. These were argued, and not built:

| option | why not |
|---|---|
| Judge every upload by its expected wait | The AWS CLI keeps ten uploads open. With files of 7 MB it would be refused on any network under 3.5 MB/s, and it gives up after a few refusals. So only a queue that goes on growing is judged |
| Refuse before reading the body | The gateway then closes the connection, and a client that is still sending may see no `SlowDown`. A retry could not be recognized either |
| Drop an upload when its client hangs up | Its retry joins it today, and would have to start again |

**What it gains.** `overload --nodes 6 --regions 3 --seconds 90 --mb-s RATE`, with test-profile binaries. The clients and the network shared four cores of a busy machine, and each figure is from one run, so only large differences mean anything.
"Before" is cce9cfd9, which also lacks a few unrelated fixes. The network's capacity was not measured apart, and seems to have been about 0.9 MB/s.

| offered, MB/s | build | acknowledged in the second half, MB/s | uploads whose clients gave up | slowest receipt | last answer after the load | light tenant's writes refused |
|---|---|---|---|---|---|---|
| 1.5 | before | 0.97 | 2 of 110 (4.5 MB) | 57 s | 46 s | 0 of 83 |
| 1.5 | after | 0.91 | 0 | 42 s | 17 s | 0 |
| 2.75 | before | 0.51 | 55 of 217 (165 MB) | 56 s | 59 s | 3 |
| 2.75 | after | 0.49 | 10 of 217 (29 MB) | 59 s | 18 s | 1 |

In every run each acknowledged file read back exactly, and no refused one existed.

**What it misses.** At three times the capacity, the acknowledged rate did not rise, and ten uploads from the first 36 s still outlasted their clients. An overload looks like a burst for its first 10 s, and the nodes' stock of pads flatters the first rates. That is the likely cause, and it was not confirmed.
The slowest refusals take 2.1 s, which matches the planner's own wait for pads. The queue takes about 17 s to drain, where the aim was 5.

## A flood of small uploads: a wrong guess

The guess was that a light tenant waits behind the flood in the catalogue's queues. So each tenant's uploads were limited to two lookups and 64 changes at once. With `--small-per-s RATE --seconds 15`, one run each:

| uploads a second | build | light tenant's median read (5 ms when calm) | median write (60 ms) | its failures, of 45 |
|---|---|---|---|---|
| 1,000 | before | 0.12 s | 0.37 s | 0 |
| 1,000 | with the limits | 0.31 s | 0.92 s | 0 |
| 3,000 | before | 13 s | failed | 18 |
| 3,000 | with the limits | 4.0 s | 10 s | 6 |

That is worse at one rate and better at the other, and far from twice the calm times at both, so the limits were taken out again. They are in the commit "Bound one tenant's uploads in the catalogue's queues".
At 3,000 a second, connections were closed and the benchmark itself ran out of open files, which may account for some of the failures. The next steps are to give the clients cores of their own, and to refuse a flood before it reaches the catalogue: today a refused upload first costs two changes there.

## The second design

[The manual](../docs/operations/s3.md#overload) has the whole rule.

| cause | change |
|---|---|
| A queue of 20 s was allowed. But when pads run short the nodes already have all the work that they can take, so a queue at the gateway adds nothing | 3 s |
| A refusal came after the spool and two changes to the catalogue | It is decided from the headers. The body is then discarded, so the connection stays open |
| Files of up to 1 MiB were refused by the planner after 2 s, even from stock clients | They wait like larger ones. Only those beyond 256 open can still be shed, and the first that is marks its tenant as overloading |
| One new peak of open uploads counted as growth, so a second stock client was refused | It takes three, in different seconds. A retry of a refused put may wait |
| In a stall the measured rate is zero, and a light tenant's few puts looked like growth: 24 of about 100 were refused in one run | A tenant with under 1 MiB queued is never refused |

**The measurements are weak.** All used test-profile binaries on four cores of a machine whose load was between 100 and 1,200, and each is one run. Three alternating runs of each build were planned, and were not made. Two idle networks had been left running on the same cores during the runs of the final build and those marked "before". "Before" is c6a24752. "Midway" lacks the last row above, and the last two rows of the table of floods.

`overload --nodes 6 --regions 3`. The rates are those of the second half, in MB/s of lab data.

| build | seconds | offered | sealed | acknowledged | clients that gave up | slowest refusal | last answer after the load | light tenant's puts refused |
|---|---|---|---|---|---|---|---|---|
| before | 100 | 2.3 | 0.16 | 0.04 | 13 of 193 | 3.0 s | 40 s | 196 |
| midway | 120 | 3.1 | 0.80 | 1.06 | 1 of 307 | 0.09 s | 1.6 s | 24 |

The machine was far busier in the first run, so the sealed rates cannot be compared. More was acknowledged than sealed in the second because the first half's queue drained in it. Over that whole run 0.85 MB/s was acknowledged.
The final build ran once, on three nodes with 16 pads each and windows of ten minutes, which sealed 0.5 MB/s in two lumps. Offered 2.6, it acknowledged 0.26. Refusals took at most 0.08 s, nothing outlasted the load, and the light tenant was refused nothing.
But 10 of 230 uploads outlasted their clients, all from the first 20 s. **An overload still looks like a burst for that long**, and whatever is let in meanwhile must drain.
With four uploads open for each tenant, on the midway build and beside another network, 4 of 88 were refused and 23 timed out. A client that gives up and sends a new file no longer has a fixed number open. That run was not repeated.

## Floods, again

The benchmark's light tenant used to share the flood's threads, so the earlier figures partly timed the client. It now has its own, and `--apart` gives the clients, the gateway and the network separate cores. A timeline of one run then showed three causes.

| cause | change |
|---|---|
| Requests waited in arrival order for the catalogue's readers, its writer and the access log | Tenants take turns at each. With only this, at 1,000 puts a second, the light tenant's median write was still 0.3 s against 0.03, and its read 0.02 s against 0.004 |
| The gateway's core had no idle time, and a request passes between threads many times | While another tenant is active, puts beyond 256 open are paced by how long one such pass takes |
| Nodes that share cores cut their sealing quota as their seals slow down. Free pads fell from 11 to none within 3 s, reserve and all, and the flood had filled every lane that was begun. The light tenant's writes waited up to 16 s | A flood gets batches and lanes of its own |

We also tried letting a tenant begin only eight writes in a commit while another was writing. The light tenant's p99 was still nine times its calm one, and on a disk with slow syncs it would have capped honest tenants, so it was dropped.

`overload --nodes 3 --regions 3 --apart --seconds 25 --small-per-s RATE`, on that profile with 16 pads. Times are the light tenant's median and p99. When calm, its p99 was 0.02 to 0.03 s for a read and 0.07 to 0.13 s for a write.

| puts a second | build | read | write | refused |
|---|---|---|---|---|
| 600 | before | 3.7 s, 5.4 s | 6.7 s, 11 s | none |
| 600 | after | 0.08 s, 0.75 s | 0.29 s, 0.84 s | none |
| 1,000 | after | 0.05 s, 0.32 s | 0.19 s, 0.77 s | none |

**The aim of twice the calm p99 is missed**, by a factor of 3 to 19. What each of the last two changes gains by itself was not measured. In these runs even refusals queued for seconds, so their own cost probably filled the gateway's core:
each has a signature checked and two lines logged. In a run on a quieter machine, while 1,000 puts a second were all being refused, the light tenant's reads took 0.007 s at the median and 0.04 s at most.

Pacing has a cost. On a busy gateway the flood gets as few as 50 puts a second, so its first 5,120 waited up to 49 s, and some were then shed. `put` of a large folder is paced in the same way.
At 3,000 a second, the midway build used up the gateway's connections, which is why 5,120 is the bound. That rate was not run again, and no flood of reads was run.

## A gateway's memory

`bench --nodes 4 --regions 3 --uploads 1500 --reads 6000 --mean-kib 1`, on c6a24752, on a machine so busy that fewer were served.

| minute | 3 | 7 | 12 | 15 | 18 | 21 |
|---|---|---|---|---|---|---|
| anonymous memory, MB | 186 | 216 | 229 | 239 | 221 | 222 |
| the catalogue's file, MB | 5 | 11 | 14 | 15 | 18 | 21 |

It then jumped to 350 MB by minute 22 and to 395 MB by minute 25, and stayed there. The cause was not found. At minute 13, four fifths of the memory was in mimalloc's huge pages: without them a second run had 53 MB after three minutes.
SQLite's cache of pages grows with the catalogue until it holds 64 MiB, which would explain a steady megabyte a minute for the first hour. No run was long enough to show that it stops, and nothing was changed.

Neither this nor the slowing of a light tenant has a test that is expected to fail. Both are measurements that depend on the machine and its load, so no such test would fail every time.
