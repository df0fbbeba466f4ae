# Leaving a sector before the ledger gives up on it

*This describes appends of whole segments, which have been removed. [Sending batches](sending-batches.md#failures) says how a sector is left now. The last commit of the old design is 0558d12.*

**The problem.** One stalled node in 24 touches an eighth of all appends. The ledger waits eight
slots for a silent node and 120 for a slow one, and the target with a node down is three seals.

## Hedge, or close and move

| | a second append beside the first | **close the first, then append elsewhere** |
|---|---|---|
| extra time | none | one block and one certificate |
| segments paid for twice | whenever both finish | never |
| under overload | doubles the work | abandons the first before it starts the second |
| with the ledger halted | needs a rule against using up sectors | waits by itself, in the close |
| "refused" is safe to say | when every attempt is known to be over | after any attempt |

We guessed that a hedge could win a tenth of a second. Then we built it (5a2fac9), and it won over a second, because it can act on a doubt: a probe that is a quarter of a second late.
Ten runs each, alternating, on 8 cores with [a quick seal](alone-or-in-lanes.md) of 0.95 s:

    cargo xtask bench --profile FILE --nodes 8 --regions 4 --seconds 16 --reads 2000 --harm pause-node

| receipt p99, s | median | range |
|---|---|---|
| hedge | 4.0 | 2.0-5.2 |
| **close and move** | 5.2 | 2.6-6.5 |

We kept the slower. The trial can refuse a file whose first attempt is then saved, and mending that touches the first promise, for a third of a real seal in a case that meets its target.
The trial also kept new appends away from a node whose probe was late. That part is safe, and worth measuring alone.

## When to suspect

A fixed timeout is wrong twice: too long for a dead node, and under load too short for all of them,
so that every append is thrown away just before it ends. So there are four signs, none of them the
clock alone:

- **A node says no, or the call breaks.** At once. Busy is retried for a while, since two nodes are
  already sealing and closing leaves a short sector. A failure before the append is on the ledger is
  retried once it is, since the node may only have tired of waiting for that.
- **A node misses two probes in a row.** `Capacity` is asked of every node in the pool four times a
  second on `rig`, so a paused node shows in about 2 s. One miss keeps new appends away from it, and
  is enough to move a short append for the first time, if most other nodes answer.
- **A node lags the other two** by as long as they took, or half the receipt target if that is more.
  The second to finish sets the pace, because a liar can be first for free. Bulk gets three times as
  long, and each attempt gets more than the last, so a network that is only slow still gets there.
- **All three say that they have committed, and twice that time brings no certificate.** One of them is lying, or
  keeps its seal from the verifiers.

The last two signs leave a grudge, and sectors on such a node are used last. Without that, one
stalling node in six met seven appends of one small upload, each more patient than the last, over two minutes.

Two nodes may lag the first by four times as much, since it may be a liar. Three that stall together never lag each other, and by answering
one after another each could double the wait. So there is a last sign that is the clock alone, and leaves a grudge too: four receipt targets for the whole append, times the same patience. It counts the ledger's ticks,
so a halt costs no work. That is 30 s on `rig` where the ledger waits 120, and 4 minutes on `production` where it waits 8. Half of that would throw away honest work: on eight cores receipts take 16 to 18 s.
Bulk on `production` is allowed 12 minutes, and so is still left to the ledger.

## After a restart

We first built a list of open sectors on disk, so that the next start could go on filling them. It
was removed: an append from before the crash might be saved after the catalogue had caught up, and
its files would then appear only in a later rebuild. Closing them all settles that, and costs a few
short sectors for each restart.
