# One admission controller

**The problem.** On an overloaded network, puts waited 25 to 53 s for a receipt or a refusal. Nine mechanisms could delay or refuse one, and none knew of the others.

| mechanism | what it did | now |
|---|---|---|
| the backlog of each tenant's puts | refused by an estimated wait, once a put had waited 10 s | `Admission` |
| the pacing of floods | slowed puts beyond 256 beside other tenants | `Admission` |
| the backlog of parts | bounded parts on their way, and let two be read at once | `Admission`, without the bound on reads |
| the planner's shedding | refused "impatient" uploads after 2 s without pads, and then at once | deleted, with the flag that six types carried |
| the planner's shares | keep a reserve of pads, and floods apart | stays: it orders batches, and refuses nothing |
| the archive's memory, the spool's disk, the memory for chunked bodies, and 32,768 writes in flight | fixed bounds on one resource each | these four stay, and the windows keep a load below the first |

So one type now makes every decision that depends on load. The fixed bounds also cover reads, deletions and copies, which pass no admission.

**The roofline.** Nodes that are short of pads have all the work that they can take, so a queue at the gateway adds nothing to what is saved. It need only hold what one receipt's time takes, about half a second's worth.
But an overload cannot be told from a burst of five seconds in less than five seconds.

**The design.** The old rule let everything in for those first seconds, and what was in had to be saved. Now a put beyond its sender's window waits with its body unread, where it can still be refused. When the sender is seen to go on growing, its whole line is refused.
No timer refuses anything, so a client with a fixed number of uploads only waits, whatever the cause and however long it lasts. [The manual](../docs/operations/s3.md#overload) has the rule.

These figures are from admission and the planner together on virtual time: 16 nodes across regions that seal 50 MB/s, offered three times that for 90 s. A light tenant sends five small files a second and a few of 1 to 4 MiB, with a calm p99 of 0.34 s.

| the heavy tenant's files | saved until the last seal, of the capacity | its receipts: p50, longest | longest wait for a refusal | the light tenant's p99 |
|---|---|---|---|---|
| 0.3 to 0.9 MB | 94% | 1.6 s, 5.5 s | 3.0 s | 0.35 s |
| 1 to 4 MiB | 93% | 1.7 s, 6.4 s | 3.0 s | 0.35 s |
| 10 to 40 MiB | 94% | 1.6 s, 9.9 s | 4.4 s | 0.33 s |

The options below were tried on an earlier version, and measured by what was let in during the last minute. The stock of pads moved that figure between 89 and 109%, so it was replaced.

| option | result |
|---|---|
| a window of one second's savings for an overloading sender, and not two | Its p50 halves, and 94 to 97% is saved. That seemed too near the target for a network whose receipts take a second under load |
| forget a shortage of pads after 0.1 s, and not 2 s | We expected shorter waits, and the p50 rose to 3 to 4 s. Each freed pad opened the wide window |
| refuse whatever has waited 5 s | Not built. Three tries of the AWS CLI would end within a short outage |

**A wrong guess.** The first version took only a shortage of pads for a sign of overload, and gave any other wait ten seconds, in case it was an outage. A real network that shared twelve cores ran out of cores first.
Offered 170 MB/s, it saved about 50, with a median receipt of 18 s. Bodies also took over a second to read, and so stopped counting towards their windows. Now receipts that keep coming rule out an outage, and a body counts for five seconds.

Each row is one run of `wan whole --nodes 8 --seconds 45 --load='--uploads=13000 --reads=60'`, with a debug build on twelve cores of a busy machine. The second also has unrelated gains, and the machine was less busy. Neither lost a file or faulted a node.

| | median receipt | slowest answer | refused | longest wait in line | the gateway's memory: peak, and idle afterwards |
|---|---|---|---|---|---|
| the first version | 18 s | about 70 s | 1,659, of which 710 after their bodies | 22 s or less | 3.8 GB, 2.4 GB |
| now | 3.0 s | one over 16 s, and 96% within 8.2 s | 2,700, all from their headers | 4.2 s or less, for `receipts` | 2.0 GB, 1.6 GB |

No light tenant ran beside them. It would have waited too, since the nodes took about a second to sign and as long to certify.

**The cost.** A put that is in is never shed, so where pads come back in lumps it waits for the next lump. On a network whose pads all return every 12 s, small files of a flood waited up to 9 s, where shedding had bounded that at 2 s. Only those beyond 256 open could be shed, though.
A light tenant's files of 1 to 16 MiB may now take the reserve of pads, as its small ones could. Its larger files still wait their turn.
A client that gives up while it is in line has sent nothing that its retry could join. An independent tester, a model, saw that the AWS CLI could then go to the back of a long line for ever, behind a colleague's s5cmd. So a put that has waited 20 s goes in, and waits in the spool.

**The memory is not given back yet.** After the first run, the allocator was asked to collect in a debugger, and returned 0.7 GB from one thread and 1.1 GB from all. So the gateway now asks by itself, but it still kept 1.6 GB twenty seconds after the second run.
With `MIMALLOC_ALLOW_THP=0`, a shorter run fell from 1.8 to 0.9 GB, so huge pages that are partly in use seem to hold about half. The rest was not explained.
