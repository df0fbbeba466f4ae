# A verifier's own full link

**The problem.** A verifier noticed its own stalls, and being cut off from three quarters of the nodes. A full link is neither: proofs come late or not at all, and it said no.
Two such verifiers [faulted an honest node](proof-storm.md#first-whole-window-an-honest-node-was-faulted). But whatever makes a verifier abstain must be out of the nodes' reach, or it is a cheater's second chance.

| what could show it | trouble |
|---|---|
| many nodes late at once | that share of the nodes could void slots at will |
| the kernel's counts for each connection | a node can drop and delay its own packets |
| round trips to the other verifiers | they hold the peer's stalls too, so on a starved machine all would blame their links |
| **how late the other verifiers' pulses arrive, by the sender's clock** | it sees only the way in, which is where proofs go |

Only the last was built (`crates/verifier/src/rounds/link.rs`). Pulses already carried a clock, so no message changed.

## The rule

A pulse's *wait* is how much longer it took than the quickest from that peer, less 25 ms and our own stalls. It is never taken to be more than the round trip has grown by, which cancels drift.
The link's *queue* is the longest wait of the last four deadlines, at the f-th promptest peer that is up. An exchange may meet it 16 times, as it may a stall, and from there [the rules for stalls](abstention.md#stalls) apply.

So a liar cannot fake a queue, even beside a peer that is slow or dead. Taking f+1 late peers for proof would have let it, in just the slots that its friend missed.

## Measured

Six honest nodes and four verifiers with a deadline of 2 s, in a network namespace on a VM. All traffic shared one link (`tc qdisc add dev lo root tbf rate 40mbit burst 20k limit 90000`, MTU 1500)
with greedy TCP flows: 10, 25, 50, 100, 200 and 400 of them, for 12 s each. The link dropped about 13% of all packets.

| | runs | honest verdicts that failed | windows that closed, with 20 s of calm after |
|---|---|---|---|
| before | 2 | 28 of 114, and 30 of 114 | 19 |
| counting only the waits during a challenge | 1 | 3 of 48 | 8 |
| **counting four deadlines before it too** | 3 | **0 of 78** | 4 or 5 |

We had pictured a standing queue. A short buffer drops packets instead, and a few small pulses often get through while a proof does not: hence the memory.

`verifiers_whose_links_fill_up_fault_nobody` and `cargo xtask test full_link` hold the rule. With one core for each network a peer's stall might pass for a queue, but
[the storms](chaos.md#starved-verifiers) still met their limits.

## What it costs, and what it misses

- **It is cautious.** A verifier sits slots out from a wait of a sixteenth of a deadline: 340 ms on `production`, and 56 ms on `rig`. With a buffer of 300 ms in the run above, windows stopped,
  where the old rule closed 17 and faulted nobody. If more than f links stay full, pay and repair wait.
- Sixteen is an estimate. A link that gives small flows a queue of their own hides the wait. A link that is full only on the way out was [covered later](bug-full-uplink-blames-nodes.md).
- A liar can hide a full link, by pulses that look prompt. That verifier then says no as it used to.
- A longer route must not be sat out for ever, so the quickest trip is forgotten at 1 ms a second. A steady queue of one second passes for the route after 17 minutes.
- A verifier that has lately been held up reads every slot, which fills its link further. So a link must still be sized for all the proofs. Jitter of about 65 ms on every path is enough on `production`.
  In the simulation, whose pulses jitter by up to 50 ms against shorter deadlines, the seeds that have a witness fell from 98% to 42%.
- Whoever can flood f+1 verifiers' links used to fault honest nodes, and now voids slots.
- The storm of 3,000 nodes [passed with it](../docs/reference/scale.md#the-storm-at-the-verifiers), but no link filled there.
