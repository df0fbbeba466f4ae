# The planner held back a real day

**The problem.** Across regions the gateway allowed 24 segments in flight, at 2.7 s each, and a file of 1 MiB waited 0.45 s for a batch.

All figures are from the planner's tests on virtual time, with one seed: 16 nodes 80 ms apart, a seal that is no limit, and eight tenants. They include the cold start. The model has no limit on memory, and a gateway's `queue_bytes` allows 32 segments of `production` by default.

| | p99 at 100 files a second | p50, p99 at 300 | unfilled segments at 300 |
|---|---|---|---|
| before | 3.80 s | 4.30 s, 9.18 s | 45 |
| a batch may double when that much is waiting | 2.52 s | 2.71 s, 6.45 s | 45 |
| it may grow fourfold | 2.12 s | 1.50 s, 5.06 s | 40 |
| fourfold, and 12 segments of a class at once in place of 24 | 3.66 s | 3.23 s, 7.50 s | 22 |
| **fourfold, and a spare sector for each two busy ones, in place of four** | 2.21 s | 1.47 s, 4.16 s | 45 |
| fourfold, and one for each | 2.12 s | 1.50 s, 3.91 s | 45 |

Every row but the first also lacks the cap of 24 segments in flight. Removing it took one file of 8 GiB from 128 to 389 MB/s, and one of 1.5 GiB from 92 to 111, since that is over before the window has grown. The other changes moved those by under 3%.

With no cap at all, though, a file of 16 MiB took 1.95 s beside another tenant's large one, with short segments and a full uplink. So the cap now grows with the time that a segment may take: it is still 24 on `rig`, and 87 on `production`.

Fewer unfilled segments cost too much latency, because a segment takes one batch at a time. That needs pipelined batches.
