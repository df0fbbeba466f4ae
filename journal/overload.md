# Refusing uploads by their expected wait

**The problem.** A tenant's queue of uploads was bounded in bytes, at 272 MiB or more. On a network that seals under 1 MB/s that is minutes of work, so uploads waited past their clients' 60 s, and were then saved for nobody.

**The choice.** The gateway measures what the network saved in the last 10 s, and refuses an upload that would wait for over 20 s at that rate. [The manual](../docs/operations/s3.md#overload) has the whole rule. These were argued, and not built:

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
