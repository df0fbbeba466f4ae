# Reading real bytes

**The problem.** With files of 0.8 MB, a scan had a p99 of 2.7 s and popular files 1.9 s, against a target of 0.3 s. A round trip between regions takes 80 ms and a decode 0.2 to 0.3 s,
so no read that waits for a decode can meet that target, however well the decodes are shared. A segment holds about 20 such files, so a scan meets a decode in 5% of its reads.

## What was changed

| cause | change |
|---|---|
| A popular file cost a round trip, and another decode each time that 16 segments' worth had been sent, or four other segments had been read | The gateway caches checked bytes |
| A scan waited for each segment's decode | The gateway prefetches the keys that come next |
| No byte left the gateway until its whole piece, of up to 16 MiB, had arrived and been checked | The first 64 KiB are a call of their own, which shares the decode |
| A node that was sealing decoded at the lowest priority once reads had used a sixty-fourth of its time. A real day needs about a quarter: 250 decodes a second of 0.28 s, on 300 cores | Reads get half of the cores while every seal has threefold slack, and the old sixty-fourth otherwise |
| A reader left the node that had just decoded a segment if that node had any other call in flight, and each gateway broke ties in its own way | It remembers each node's last four segments, and ties are broken alike |
| The wait before a hedge took no account of the reply's length | It allows for 8 MB/s |
| An idle connection was closed after 90 s, and dialling takes two round trips | Bulk connections stay for 15 minutes |

The reserve is charged CPU time. A decode that shares its core with a seal takes a third longer by the clock, and at 0.35 s a decode, which a slow VM needs, a real day would then use most of the reserve on an average node.
The last three rows were found by reading the code, and their gains were not measured apart.

## Options that were not built

These were weighed by arithmetic only.

| option | why not |
|---|---|
| Fetch the whole segment, and cache that | A random read of a 100 kB file would move 16 MiB. At 333 reads a second that is over 5 GB/s |
| Have the node decode its next segment ahead | A data set is spread over several open sectors, so only the catalogue knows what comes next. Each read would still cost a round trip |
| A larger cache on each node | It would flatter a run that stores 80 GB, and do nothing for 12 PB |
| Prefer the nearest replica | The p99 is set by the sectors that have none nearby, and the gateways' own region would get three times its share of the decodes |
| Detect scans by connection | Some clients open a connection for each file, and others use ten at once |

## What the cache must not do

It is keyed by a batch's hash and a file's key, and is consulted only after the catalogue, so it needs no invalidation. The real danger was to the tests: one that reads a file, kills two nodes and reads it again
would have passed without touching the survivor. So test networks, storms and `bench` have no cache unless they ask for one, and the final read-backs send `Cache-Control: no-cache`.
The price is that no storm has run with the cache on.

Every signed read from the start of a file costs one more listing of 16 keys in the catalogue, since it might begin a scan. Random reads could pass for a scan if many candidates were remembered,
so there are 256, a skip halves a streak, and nothing is fetched before the third file.

## Measured

One run each, on four cores of a machine whose load was over 100, so the figures are rough. Three `production` nodes were 80 ms from the gateway, through a delay line with an MTU of 60,000, in a network namespace with
[larger TCP buffers](../docs/operations/deploy.md#1-every-machine). The builds are 07a2b34 and its successor with the changes of 2f31701. All but the last row are from `fleet --read-set`, after a restart.

| | before | after |
|---|---|---|
| a scan of 200 files: MB/s | 7.3 | 53 |
| the same: p50 and p99 of a whole file | 0.09 and 0.90 s | 0.002 and 0.67 s |
| one popular file, read 500 times: p99 | 0.37 s | 0.012 s |
| one cold read of 0.8 MB, with a dial: first byte, and whole | 0.67 and 0.68 s | 0.57 and 0.75 s |
| 128 MiB in one request: first byte | 1.5 s | 0.9 s |
| the same: MB/s | 83 | 80 |
| the slowest of 8 cold reads, with a busy loop at a seal's priority on every core | 9.1 s | 0.65 s |

Of 200 files the p99 is the third slowest, and a scan's first three files are never prefetched, so a short scan misses the target. The stream was no quicker: its eight decodes and the delay line shared those four cores.
[The guide](../docs/reference/performance.md) has the figures from separate machines.

**A surprise.** With the kernel's default receive buffer, the last 0.75 MB of a read on a new connection took 0.58 s with nothing to decode. We suspected [the node's window](uplink.md), but `ss` showed the sender held back by the receiver's window
for 59% of its time, and that window still at 100 kB after 2.4 MB. With a default of 4 MiB the same bytes took 0.03 to 0.10 s. The default buffer holds only two packets at that MTU, and we have not tried an MTU of 1,500.
A process can set its own buffer only up to `rmem_max`, and that turns the kernel's tuning off, so this is left to the operator.

## The cold tail, on separate machines

On 48 two-core nodes 80 ms apart, at 2f31701, 156 cold reads had a median first byte of 0.39 s and a p99 of 1.58 s, which is the second slowest. Three reads took over a second.
The nodes' histograms show one read that took 1 to 2 s inside a node and one that took 0.5 to 1 s. Every other call that was answered took under 0.51 s, and calls that are abandoned are not counted.
1.58 s is also the hedge's wait, three times the usual 0.39 s, plus a second read. So we take the tail to be rare stalls of single nodes, and **we did not find their cause.**
A short read is now hedged after 1.5 times the usual wait, and at least 0.64 s, which should make such a read take about 1 s. To keep it within 0.6 s, two nodes would have to decode every segment that is read.

With that hedge, at c726da7, 12 such nodes gave 109 cold reads a median of 0.42 s and a p99 of 0.72 s. One of those nodes was taken away at about that time, and the slowest read took 3.2 s.
A scan of 300 files had a p99 of 0.41 s, and a file of 256 MiB streamed at 137 MB/s. Popular files took 6 ms from the gateway's own machine, so the 0.94 s on 48 nodes was probably the client's link.

## Left open

- A scan that a load balancer spreads over several gateways is not recognised, and each gateway has a cache of its own.
- A file that a client reads in ranges is not prefetched beyond each range. The node's four segments and the reader's affinity save most of the repeated decodes.
- Reads now take up to half of a node's cores from repairs too, since those have no deadline.
