# Stale answers

This is the first design. The fixes for [a liar](bug-liar-confirms-a-lost-lease.md) and for [frozen clocks](bug-frozen-clocks.md) replaced its span of six slots, and cover what it did not.

**The problem.** A gateway is paused, one with another catalogue takes its key and acknowledges a write, and the first wakes. Until the ledger told it, it served the old version, and if it could not reach the ledger it did so for good.

| answer only if | flaw |
|---|---|
| the ledger says so, for each request | a round trip on every read |
| the lease was kept within its life | keeping is a transaction, so a halted ledger stops all reads everywhere. And a copy of the disk takes the lease without waiting |
| 2f+1 verifiers lately said that the lease is ours | the same halt, since f+1 that are down is what halts it |
| **f+1 lately said so, and a successor waits that long after 2f+1 have seen its own** | see below |

Any f+1 and any 2f+1 of 3f+1 share a verifier. It said yes to the old gateway before it saw the new lease, so that yes was asked for before the successor began to wait.
A yes counts from when it was **asked for**, against when the request **arrived**. So a slow answer is never too old for a request that waits for it, and overload costs delay but no error.

The span is six slots. A longer one would ride out a longer loss of all verifiers, and hold up by as much each start after a reboot or a lost disk. An ordinary restart does not wait: its witness shows that the last
lease was held from this very folder, whose lock it now has. For that the witness is now named after the folder, and the ledger lets a lease that names its predecessor follow only that one.
Otherwise a gateway that was paused while it started could follow a stranger's lapsed lease, and believe itself intact.

**What it does not cover.** The shared verifier may be a liar. It then takes an honest one that is cut off with the old gateway too. From that gateway's side this is exactly a halted ledger with two verifiers up,
so the choice is between that and no reads in any halt. It also needs two catalogues for one key, and we kept the reads.
Time is the longer of what the steady clock and the wall clock say, which covers a stopped process and a suspended machine, but not a virtual one that wakes with both clocks behind.

## Verifiers that are starved

In [the proof storm](proof-storm.md), 605 reads got a 503 while all the verifiers were starved of CPU. A verifier that is not level answered nothing, and the question also waited behind the calls of 3,000 nodes.

The argument above needs only that a verifier's answers never go back in time, which its watermark ensures. It does not need them to be recent. So the question has a call of its own, `ConfirmLease`,
which a verifier answers for five minutes after it was last level, on a connection and a thread that do nothing else. A liar could already keep one honest verifier level by its pulses, so the case that is not covered is the same.
The five minutes are for verifiers that were replaced and never heard of it.

**That argument missed a change of committee.** An independent check cut off a gateway and a verifier, had that verifier replaced, and then cut off a second one where the gateway could reach it.
The two made f+1 of the committee that the gateway knew, while a successor took the lease from 2f+1 of the new one, and the old gateway gave 1,691 stale answers in a minute with no liar involved.
The answer now names the verifier's epoch, so those two disagree. That left f+1 verifiers that all missed the handover, which [a later fix](bug-missed-handover.md) covers.
