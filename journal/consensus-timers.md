# Propose at once, idle at five blocks a second

**The problem.** An upload waits for consensus five times, so a leader must propose as soon as it has a transaction. But commonware
skips a silent leader only after longer than a view may take, and an idle leader must speak before it is taken for dead. So
the timers form a ladder, and the cost of idling sets the cost of a death.

| timer | default | why |
|---|---|---|
| `block_gap_ms` | 10 | caps the rate of blocks; see below |
| `idle_block_ms` | 200 | an empty block, so that silence means death |
| `leader_timeout_ms` | 450 | an idle block, an 80 ms round trip, and slack |
| `view_timeout_ms` | 900 | a verifier silent for this long is skipped without waiting |
| `link_timeout_ms` | 3,000 | a dead connection is dropped; one peer is dialled [every 0.3 to 0.45 s](many-machines.md#verifiers-took-30-and-49-s-to-meet) |

The timers don't adapt. In case they are too short for the links, each second view lost in a row halves the next block, which then doesn't wait for transactions. That path has not been measured.

## What we measured

`cargo run --release -p consensus --example measure -- [round trip in ms]`: four processes, from submit to delivery. One run each, on 32 cores
shared with other work at a load of about 70, so the tails are the machine's as much as ours. CPU is one verifier's, on loopback.

| | loopback p50 / p99, ms | CPU, % of a core | 80 ms apart |
|---|---|---|---|
| idle | | 5 | |
| 10 transactions a second | 17 / 70 | 11 | 208 / 283 |
| 1,000 a second | 33 / 104 | 51 | 236 / 310 |
| 20 MB a second | 38 / 79 | 70 | 259 / 341 |
| the 3 s after one is killed | 60 / 500 | 30 | 268 / 764 |
| one dead, 10 a second | 39 / 108 | 12 | 245 / 362 |
| one dead, 1,000 a second | 64 / 213 | 35 | 264 / 438 |
| one paused, 10 a second | 18 / 50 | 12 | 221 / 337 |

| until a transaction is delivered | loopback | 80 ms apart |
|---|---|---|
| two paused for 1, 2, 5 or 20 s, and resumed: the worst | 0.9 s | 1.4 s |
| one dead, and a second killed and restarted | 1.0 s | 1.8 s |
| one dead, and the other three killed and restarted | 0.8 s | 2.8 s |
| (the ceremony and the first start) | 1.1 s | 2.6 s |

At a load of 20, an earlier build gave 16 / 34 at 10 a second, 25 / 55 at 1,000, and 18 / 69 and 37 / 121 with one dead.

## Where the CPU goes

A block costs a verifier about 10 ms, whatever is in it. We expected signatures to dominate, but `perf` put them at 3%. The kernel has 64%, mostly in
waking threads: commonware syncs several journals for each block, each through a thread pool. So the lever is the number of blocks. At 1,000 a second:

| `block_gap_ms=` | blocks a second | p50, ms | CPU, % |
|---|---|---|---|
| 1 | 62 | 32 | 65 |
| **10** | 43 | 33 | 51 |
| 30 | 21 | 51 | 37 |

One worker thread for each runtime took 52% where two took 63%, side by side and with the same median.

## Pauses

With commonware's default timers, our prototype took 5 to 13 s to resume after a pause. From its source, pings pile up during a pause and are
then read at their rate limit, ahead of everything else. So we ping once a minute, and reports ten times a second keep the links alive.

commonware syncs the whole file system when it starts, so a start can take seconds on a disk with much unwritten data.
