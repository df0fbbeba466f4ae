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
