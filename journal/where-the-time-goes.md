# Where the time goes

One set of tables for each large change to the write path, the latest first.

## With six trips, admission, a larger stock of pads and unsealed copies

    cargo xtask wan day --seconds 120 --settle 150 --stages --dir /dev/shm

The network is the one described further down: 16 nodes in four regions, **a seal of one round,** and disks in memory. The benchmark itself has changed in three ways. Files of 8 MiB or more go up in parts, the lab is on the gateway's host, and TCP's buffers are larger. All three apply to the old build as well.

### Old and new in turn, without IFMA

These six runs took turns on 32 virtual cores of an AMD EPYC that ran nothing else. The old build is 2813a9e4. The new one lacks a few later fixes to admission and to overloaded reads. Each run drew its own files, and saved 7.4 to 8.9 GB. The host took 11% and 6% of the time in the first pair, and under 3% in the others.

| seconds | old, three runs | new, three runs |
|---|---|---|
| receipt, p50 | 23.9, 11.9, 12.0 | 2.05, 1.15, 0.38 |
| receipt, p99 | 67.1, 33.8, 37.9 | **refused**, 9.6, 4.0 |
| requests refused; failed | 0, 0, 0; 20, 0, 1 | **220**, 0, 0; 0, 0, 0 |
| read, p99 | 23.0, 15.0, 16.2 | 2.9, 1.6, 1.1 |
| the mean read of the catalogue | 2.9, 1.5, 1.7 | 0.020, 0.013, 0.005 |
| the mean time in the archive | 0.46, 0.43, 0.53 | 3.2, 1.6, 0.62 |
| CPU seconds a GB: the gateway | 46, 39, 38 | 36, 28, 32 |
| the nodes | 499, 450, 440 | 452, 376, 387 |
| the verifiers | 87, 72, 69 | 68, 52, 56 |
| idle cores in the busiest tenth of seconds | 10%, 6%, 3% | 4%, 2%, 2% |
| requests that the load sent over 20 ms late | 3.3%, 1.8%, 1.5% | 7.8%, 6.5%, 1.7% |

No run had a wrong byte, a lost file or an honest fault. We did not keep the text of the old build's failures.

**The queue has moved from the catalogue to the cores.** A surge of 134 MB/s at 440 to 555 CPU seconds a GB needs twice this machine. The old gateway's queue held the surge back, so its archive looked quick. The new one lets the surge reach the nodes, where it waits for cores, and so do the load and the forwarder. This processor therefore measures overload, and not a day.

One figure there is unexplained. The wait from the first verifier's share to the nodes' confirmation had a p90 of 5.9 s and 2.1 s in the two slower runs, against 0.2 s in the old build. That step does little work, so it should not queue like the others. It is the first thing to look into.

### The new build with IFMA

This is one run of 60 s on 24 cores of a machine whose other 8 ran tests. It saved 4.2 GB, and 0.04% of its requests left late. The old build was not run here at this load, so it shows no gain, only where the time is now.

| milliseconds | p50, p90, p99, longest | mean in the slowest 1% | its trips alone |
|---|---|---|---|
| the whole request | 310, not kept, 653, not kept | | 240 |
| outside the archive (the mean) | 16 | | 0 |
| waiting for a batch to leave | 3, 28, 70, 346 | 152 | 0 |
| until the gateway has all three commitments | 100, 152, 259, 455 | 267 | 80 |
| until the first verifier's share | 89, 103, 126, 152 | 95 | 80 |
| until the nodes have stored the certificate | 83, 96, 159, 179 | 89 | 80 |

The gateway used 1.9 cores, the nodes 7.7, the verifiers 2.4 and the forwarder 1.2. No second was short of pads. Most of the slow small receipts came in the surge.

The p99 of 0.65 s is 1.5 times the limit of about 0.45 s. That limit assumed one receipt for the p99 file. A file in parts needs a round trip to begin, and then its parts and its completion, and such files had a median of 0.73 s. They are 1.5% of the files, so they set the p99.
Small files alone have a p50 of 0.270 s and a p99 of 0.289 s, against 0.24 s for six trips.

### What follows

1. Cut the cost of a byte. The nodes take 141 CPU seconds a GB with IFMA, the verifiers 41 and the gateway 29 with a day's reads. That decides the surge on any smaller or slower machine.
2. Explain the wait for the nodes' confirmation when cores are short.
3. Make the limits on bytes in flight follow the nodes' time to sign, so that an overload waits in admission, where tenants take turns.
4. Take the round trip out of beginning an upload in parts.

We had expected a day to need a seal that sleeps before one machine could carry it. With IFMA it did not. Our first wait for the pads took a pause between two batches of them for the end, so nodes now say when they have their stock.

## Release 0.2.1

This is b08ee0dd, before any speed work.

### How it was measured

    cargo xtask wan small --seconds 60 --settle 30 --stages --dir /dev/shm
    cargo xtask wan day --seconds 120 --settle 150 --stages --dir /dev/shm

Both loads have the brief's full rates, 5,000 uploads and 20,000 reads a minute. Small files average 16 KiB. A day's average 0.8 MB, and come twice as fast in seconds 24 to 36 of each minute.
The network is not full size: it has 16 nodes instead of 3,000, with 4 verifiers and a gateway, in four regions 80 ms apart. **The seal has one round, which is insecure,** and the disks are in memory.

Each load ran three times, in turn, on a machine that ran nothing else: 32 virtual cores of an AMD EPYC **without AVX-512 IFMA**. The targets are for a processor that has it, where a seal costs about a fifth as much. A range covers the three runs.
No run had a wrong byte, a lost file or an honest fault. The day's third run, which drew 9.2 GB where the others drew 7.3 and 8.0, had three refusals and so failed.

### The whole request

| seconds | small files | a real day |
|---|---|---|
| receipt, p50 | 0.332 to 0.335 | 10.3, 16.3 and 28.9 |
| receipt, p99 | 0.465, 0.490 and 0.523 | 27.5, 36.8 and 45.1 |
| **the limit** | **0.20** | **about 0.45** at the p99 |
| p99 over the limit | 2.3 to 2.6 times | 61 to 100 times |
| read, p99 | 0.12 to 0.14 | 17 to 30 |

A receipt needs five one-way trips of 40 ms, which is the 0.20 s. Today's protocol makes seven, which take 0.28 s. A day's p99 file has 11 MB, and an estimate of 0.25 s for sending, hashing and masking it three times makes the 0.45 s.

### The phases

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

### What the machines did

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

### Why the last ones were last

**Small files mostly wait for the links.** Of a typical 333 ms, 280 are trips and 16 are the wait for a batch. The slowest 1% lose their time on the way to the nodes: that phase averages 191 to 258 ms among them, against 87 for a typical one.
A batch's first node is on time and its last is late, so one node or one connection holds it up, and not the gateway. The nodes were still making pads, which is what their 180 MB/s and most of their cores were for. We suspect that, but have not shown it.

**A real day waits for the catalogue's turns to read.** A put spends 0.42 to 0.43 s in the archive on average, and 8 to 15 s outside it. A read of the catalogue takes 0.4 ms while cores are idle, and some thousands of times as long here, although the gateway uses only two cores.
It has eight turns for reading, and holds each across three wake-ups. With ten of its threads waiting for a core, each wake-up is slow, so the turns carry fewer reads than arrive, and the queue grows. Files of every size wait alike, which fits one queue in front of all of them.

On this processor the nodes' seals and decodes nearly fill the machine, which makes those wake-ups slower than they would be with IFMA. These figures therefore overstate the wait on the target's machine, and must be compared only with others from such a processor.

The second tail is inside the archive. In two runs of three the slowest 1% waited 4 to 5 s for their batch to leave, with pads to spare.

### What follows

1. Take the wake-ups out of the catalogue's turns, and make fewer reads for each request. The time outside the archive is 95 to 97% of a day's mean time to a receipt.
2. Find which of the gateway's limits holds a batch back in the surge.
3. Go back to five trips, and find what delays a batch's last node.
4. Then give the nodes less to do: they take 430 to 460 CPU seconds for each GB here.

### What we guessed wrong, and what is not measured

We expected a shortage of pads to show in the day. With 150 s to make the stock first, the gateway reported none in any second.

The time outside the archive is the difference of two means, so it has no percentiles, and it is not divided between the catalogue and admission. The roles must log a whole request's stages for that.
A run on the real seal, on disks or on separate machines would add waits that this one cannot have.
