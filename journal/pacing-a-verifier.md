# Pacing a verifier's replies

**The problem.** Anyone may ask a verifier for the node directory or a page of verdicts, on as many connections as it likes. TCP divides a link by connection, so challenges waited behind those replies,
and [honest nodes lost a window's pay](bug-full-uplink-blames-nodes.md). Nodes already [share their uplinks](uplink.md), but a verifier has 3,000 callers who each wait for short answers.

| option | why not |
|---|---|
| Pace every connection for good, as a node does its readers' | A connection holds one of 16 permits for a round trip. At 80 ms that is 200 answers a second for all nodes together, by arithmetic. And idle connections would use up the strangers' 256 places |
| Pace only the calls that can have long replies | A connection carries 512 calls at once, so short replies fill a link too. A new call could also be forgotten |
| A configured rate | The operator must know it, and a safe default would cap a fast link |
| Stop replies while challenges leave | At full size challenges are spread over the whole slot |
| One allowance of unpaced bytes for all callers | Whoever used it up would put every node behind the 16 permits |
| **Pace by the reply, beyond an allowance for each ration** | Chosen |

The router asks the verifier about each reply. One of up to 128 bytes leaves at once, and so do 64 KiB a second for each ration. Any other makes its connection take turns, until that reply has been acknowledged.
Challenges, pulses and lease confirmations have connections of their own, which never wait. So they compete with at most 16 callers' connections, however many addresses call.

All strangers are one principal, so one address that stopped reading could have kept an honest `status` waiting for 160 s: 256 connections, 8 at a time, for 5 s each. An address now gets 2 of the 8 permits. That holds on nodes too.

**Measured** on the transport alone, with a throwaway program in a network namespace. Loopback was shaped to 100 Mbit/s with a queue of 300 ms, which both directions share. 250 connections kept fetching 200 kB, while a call of 4 kB on the proofs' lane was timed for 15 s.
Each row is one run of a development build, on two busy cores. No whole network has been run over a shaped link.

| the 250 callers | the timed call, median | longest | fetched, Mbit/s |
|---|---|---|---|
| not paced | 596 ms | 1,238 ms | 88 |
| strangers at one address | 17 ms | 50 ms | 91 |
| each a principal of its own, so that all 16 permits are in use | 36 ms | 236 ms | 98 |

**Tests.** `uplink` in the verifier's `committee` tests floods a real verifier from one address and from 40, with callers who stop reading, and counts the sockets that have a backlog in the kernel. Meanwhile it requires that others are served.
The earlier test expected the 257th stranger to be refused although the other 256 were idle. That described the nodes' mechanism, and would have turned honest labs away.

The new test once counted 18 backlogs where 2 are allowed, and 18 further runs did not. `/proc/net/tcp` repeats rows if the table grows while it is read: a separate script saw one socket seven times in one read.
We take that to be the cause, and the test now counts each socket once.

**What is left.**

- Each key with a stake has its own 64 KiB a second, so about 2,000 of them fill 1 Gbit/s.
- Replies of up to 128 bytes are bounded only by the [share of threads](bug-stranger-takes-the-threads.md) that their caller gets.
- Strangers at four or more addresses can delay other strangers, up to those 160 s. They delay no node, gateway or verifier.
- Two keys with a stake whose connections stall can delay long replies by 5 s at a time. They cannot delay challenges, leases or checkpoints.
