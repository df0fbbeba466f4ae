# Where the time goes

One table for each large change to the write path. This first one is of release 0.2.1 (b08ee0dd), before any speed work, and says what to speed up first.

## How it was measured

    cargo xtask wan small --seconds 60 --settle 30 --stages --dir /dev/shm
    cargo xtask wan day --seconds 120 --settle 150 --stages --dir /dev/shm

Both loads have the brief's full rates, 5,000 uploads and 20,000 reads a minute. Small files average 16 KiB. A day's average 0.8 MB, and come twice as fast in seconds 24 to 36 of each minute.
The network is not full size: it has 16 nodes instead of 3,000, with 4 verifiers and a gateway, in four regions 80 ms apart. **The seal has one round, which is insecure,** and the disks are in memory.

Each load ran three times, in turn, on a machine that ran nothing else: 32 virtual cores of an AMD EPYC **without AVX-512 IFMA**. The targets are for a processor that has it, where a seal costs about a fifth as much. A range covers the three runs.
No run had a wrong byte, a lost file or an honest fault. The day's third run, which drew 9.2 GB where the others drew 7.3 and 8.0, had three refusals and so failed.

## The whole request

| seconds | small files | a real day |
|---|---|---|
| receipt, p50 | 0.332 to 0.335 | 10.3, 16.3 and 28.9 |
| receipt, p99 | 0.465, 0.490 and 0.523 | 27.5, 36.8 and 45.1 |
| **the limit** | **0.20** | **about 0.45** at the p99 |
| p99 over the limit | 2.3 to 2.6 times | 61 to 100 times |
| read, p99 | 0.12 to 0.14 | 17 to 30 |

A receipt needs five one-way trips of 40 ms, which is the 0.20 s. Today's protocol makes seven, which take 0.28 s. A day's p99 file has 11 MB, and an estimate of 0.25 s for sending, hashing and masking it three times makes the 0.45 s.

## The phases

Each cell is the p50, the p90, the p99 and the longest, in milliseconds, from the run with the middle p99. The last stretch of each row is its long tail.

| phase | small files | a real day |
|---|---|---|
| outside the archive: the catalogue, admission and HTTP (only the mean is known) | 6 | **12,000** |
| waiting for a batch to leave | 16, 28, 32, 60 | 13, 51, **3,480**, 6,380 |
| until the gateway has all three commitments (two trips) | 87, 95, **221**, 348 | 140, 252, 567, 1,657 |
| until the first verifier's share of the receipt | 93, 98, 146, 277 | 102, 123, 157, 193 |
| until the certificate is whole, and the nodes have stored it | 126, 129, 133, 248 | 152, 206, 299, 448 |
| the whole time in the archive | 324, 340, 479, 596 | 424, 633, 4,383, 7,081 |
| from sending a batch until its first node has signed | 2, 4, 6, 13 | 30, 140, 470, 1,162 |
| until its second has | 44, 49, 97, 249 | 67, 172, 598, 1,381 |
| until its last has | 44, 51, **177**, 307 | 78, 227, 722, 1,407 |

## What the machines did

These cover the whole time of the traffic. "Queued" is the mean number of a role's threads that were ready to run and had no core.

| | small files: cores, queued, MB/s sent | a real day: the same |
|---|---|---|
| the gateway | 1.0 to 1.1, 0.9 to 1.0, 11 | 2.0 to 2.2, **9.4 to 10.1**, 378 to 392 |
| all nodes | 8.4 to 9.5, 1.2 to 1.3, 177 to 190 | **18.8 to 20.0**, 8.1 to 8.7, 355 to 399 |
| all verifiers | 2.0 to 2.1, 1.6 to 1.7, 1.4 | 3.0 to 3.1, 9.5 to 10.8, 2 |
| the forwarder, which stands for the links | 0.9 cores | 1.8 to 1.9 cores |
| idle cores: the mean, and the tenth percentile of seconds | 57 to 61%, 39 to 48% | 13 to 17%, 3% |
| waiting for a disk | 0% | 0% |
| seconds in which the gateway was short of pads | 0 | 0 |
| the mean read of the catalogue | 0.4 ms | **1.5 to 3.5 s** |
| the mean write to it | 1.7 ms | 9 to 10 ms |

## Why the last ones were last

**Small files mostly wait for the links.** Of a typical 333 ms, 280 are trips and 16 are the wait for a batch. The slowest 1% lose their time on the way to the nodes: that phase averages 191 to 258 ms among them, against 87 for a typical one.
A batch's first node is on time and its last is late, so one node or one connection holds it up, and not the gateway. The nodes were still making pads, which is what their 180 MB/s and most of their cores were for. We suspect that, but have not shown it.

**A real day waits for the catalogue's turns to read.** A put spends 0.42 to 0.43 s in the archive on average, and 8 to 15 s outside it. A read of the catalogue takes 0.4 ms while cores are idle, and some thousands of times as long here, although the gateway uses only two cores.
It has eight turns for reading, and holds each across three wake-ups. With ten of its threads waiting for a core, each wake-up is slow, so the turns carry fewer reads than arrive, and the queue grows. Files of every size wait alike, which fits one queue in front of all of them.

On this processor the nodes' seals and decodes nearly fill the machine, which makes those wake-ups slower than they would be with IFMA. These figures therefore overstate the wait on the target's machine, and must be compared only with others from such a processor.

The second tail is inside the archive. In two runs of three the slowest 1% waited 4 to 5 s for their batch to leave, with pads to spare.

## What follows

1. Take the wake-ups out of the catalogue's turns, and make fewer reads for each request. The time outside the archive is 95 to 97% of a day's mean time to a receipt.
2. Find which of the gateway's limits holds a batch back in the surge.
3. Go back to five trips, and find what delays a batch's last node.
4. Then give the nodes less to do: they take 430 to 460 CPU seconds for each GB here.

## What we guessed wrong, and what is not measured

We expected a shortage of pads to show in the day. With 150 s to make the stock first, the gateway reported none in any second.

The time outside the archive is the difference of two means, so it has no percentiles, and it is not divided between the catalogue and admission. The roles must log a whole request's stages for that.
A run on the real seal, on disks or on separate machines would add waits that this one cannot have.
