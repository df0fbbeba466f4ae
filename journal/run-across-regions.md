# A benchmark across regions

**The problem.** Saving a file is judged by its p99 time to a receipt between regions, but `cargo xtask bench` runs on loopback, where a trip costs nothing. Runs on separate machines took most of an hour, so they were single runs, and never compared two builds in turn.

| option | why not, or why |
|---|---|
| separate machines | Too slow to repeat, and their hosts differ from run to run |
| a delaying TCP proxy | It hides slow start and loss, since each side talks to loopback |
| `tc netem` between namespaces | The simplest, but our kernel has no such queue |
| **namespaces, and a forwarder between their TUN devices** | Real TCP on both sides, and the files that `layout write` makes |

The forwarder costs CPU time on the machine that it measures, and delays packets too long when no core is free. So each report gives its CPU time, and the share of packets that were over 1 ms and 5 ms late.
It raises the priority of its whole scheduling group, because each role runs in a group of its own, and a thread's priority counts only inside one.
Loss turns segmentation offload off, since one lost packet would otherwise be up to 44 segments. Jitter never reorders one pair's packets, so it causes no false retransmissions.

**A real day** had been a Poisson stream. Instruments write in bursts, so uploads now come in groups that average eight, and at twice the mean rate for 12 s of each minute. Eight is a guess, as we have no trace of writes.

**What its first run showed.** `get` of a folder was as slow as `put`, at 47 and 45 files a second, although a read takes a tenth of a receipt's time. [Both were limited by the command line](large-files-and-copies.md).

## Against release 0.1

We ran `small day --seconds 60` on b1aef5fb and 3c914d9f in turn, on 32 cores without AVX-512. The host was busy: its guest's cores waited for 210 to 2,190 s in each run, and 7 to 18% of packets were over 1 ms late.
Our time limit stopped the first run of b1aef5fb before it had read its real day back. No other run lost a file, and none gave a wrong byte.

| | b1aef5fb | 3c914d9f |
|---|---|---|
| small files: p50 receipt, s | 1.22, 1.46, 1.45 | 1.73, 5.38, 1.21 |
| small files: p99 receipt, s | 5.3, 10.3, 6.5 | **18.1, 11.4, 6.8** |
| small files: p99 read, s | 2.3, 5.2, 2.9 | **12.9, 7.4, 3.9** |
| a real day: p50 receipt, s | 25.9, 41.2, 12.5 | 9.5, 3.1, 10.3 |
| a real day: p99 receipt, s | 65, refused, refused | refused, refused, 26 |
| a real day: uploads refused | 5, 564, 209 | 279, 410, 0 |
| a real day: p99 read, s | 42, 74, 15 | 79, 5.2, 16 |
| bytes into the verifiers for each lab byte | 19.7, 19.7 | 7.2, 7.3, 7.4 |
| a node's peak memory, MiB | 2,858, 3,109 | 1,033, 1,107, 992 |

**Small files had a worse p99 on the new build in all three pairs,** and we have not found why. In both builds the nodes spent about 1,000 CPU seconds during that load, and sent the verifiers over 23 GB, so it mostly timed the making of pads.
Nodes now make their pads sooner, which is the first thing to try without. We had wrongly expected a network that is open to be ready for timing.

On an idle machine with AVX-512, one run of the new build gave [the figures in the manual](../docs/reference/performance.md#across-regions). Its small files had a p99 of 1.54 s in their first half minute, and 0.96 s in the second.
One run of b1aef5fb there, stopped before its files were read back, had a p50 of 0.98 s, a p99 of 1.27 s, and a p99 read of 0.26 s.
