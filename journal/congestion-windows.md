# Receipts that waited for TCP's window

**The problem.** In [the run across regions](run-across-regions.md), a batch usually reached its nodes in 43 ms, but one in a hundred took 0.35 to 0.63 s. The roles' logs put those at the start of each lane, and at moments in between.
The first is slow start: a new connection carries 14 kB in its first round trip, and a lane needs 110 kB. The second is BBR, our kernel's default. Every 10 s it cuts a busy connection's window to four packets for 200 ms and a round trip, to measure the delay. A lane waits for the slowest of three such connections.

We tried the options on bare TCP between two of the benchmark's hosts, 40 ms apart: 1,000 messages averaging 35 kB, one every 25 ms, delivered in order. The figures are the p99 of the one-way time in ms, over one to four runs.

| connections | padding first | no loss | 0.1% loss |
|---|---|---|---|
| one, BBR, as before | none | 209 | 191 |
| one, BBR | 256 or 512 KiB | 122 to 233 | 147 to 255 |
| one, CUBIC | none | 113 | 2,219 |
| one, CUBIC | 128 to 512 KiB | 45 | 7,000 or more |
| four, BBR, the least busy | 256 or 512 KiB | 56 to 75 | 493 to 1,064 |
| four, Reno, the first with room | 256 or 512 KiB | 44 to 45 | 449 to 649 |
| Reno and BBR, the first with room | 256 or 512 KiB | 44 to 45 | 292 to 443 |
| **two, BBR, the first with room** | 256 or 512 KiB | 53 to 54 | 123 to 146 |

Our first idea was to force a loss-based controller, which is best on a clean link and cannot carry the load on a lossy one. Two connections keep the operator's choice, and are near the best in both columns.
The room comes from `TCP_INFO`. Padding costs 1.5 MiB for each node that a gateway has not used for 15 minutes, and is left out below a round trip of 5 ms.

Batches used to share the bulk connection with reads and whole segments. The new pair is a class of its own. `CertifyBatch` stays where release 0.1 has it, since its request has 160 ms to spare and any 2f+1 replies will do.

With that, single batches still took about 0.3 s to arrive. We believe that the window was cut while they were being paced out. So a request that is stuck is now repeated once on the other connection, which lanes allow for every message.
[What each change gained](slow-receipts.md) is measured with the others.
