# Why more machines saved less each

**The problem.** 48 nodes saved 72% of four times what 12 did. We suspected that several gateways make shorter appends, and so emptier lanes. The figures are in [another entry](many-machines.md#scaling-out).

## What the counters said

The earlier runs' own metrics showed three losses, and a fault in the method.

| | 12 nodes | 48 nodes |
|---|---|---|
| sealed alone, of all seals | 2.6% | 6.3% |
| their share of the nodes' cores, roughly | an eighth | a quarter |
| segments moved to another sector, of those saved | 11% | 12% |
| segments sealed by the least and the most busy node | 120, 216 | 40, 250 |

A node took any append of one or two segments for prompt. So the end of a sector, or a segment of entries, was sealed alone at seven times the cost, and ahead of the lanes. Those then lagged, and were moved and sealed again.
And the rate was taken over one minute, when a receipt took one: at 48 nodes its halves gave 10 and 23 MB/s.

## Options

We tried them in a throw-away queueing model of the packer, the pool and the schedule, with one-core nodes whose speeds differ twofold. It gave about the real appends' lengths and moves.
The figures are shares of what the nodes could seal in full lanes, over five minutes, and in brackets over eighteen.

| | 12 nodes | 48 nodes |
|---|---|---|
| as it was | 0.51 (0.52) | 0.48 (0.45) |
| the gateway waits longer for full appends, and skips the ends of sectors | 0.64 | 0.62 |
| a short append may ask for lanes | 0.63 (0.63) | 0.66 (0.64) |
| a sector on a crowded node is no spare | (0.57) | (0.48) |
| **those two together** | 0.80 (0.76) | 0.83 (0.77) |
| and the sector with the least backlog is chosen, counting what is on its way | 0.65 (0.64) | 0.86 (0.79) |

**The length of an append need not matter.** A node fills its lanes across appends and owners, so it has only to be told that a short one is in no hurry. `StoreInLanes` does that, and a gateway uses it while bulk is flowing.
We had [refused a flag](sharing-the-cores.md#the-ladder) because anyone could call 24 segments urgent, but this one can only ask for less. It is a call of its own, so nodes, which are upgraded first, still take an older gateway's appends.

**The larger loss was one that we had not suspected.** The ledger draws nodes evenly, so sectors on quick nodes fill and go, and those on slow ones stay. Soon every idle sector had a crowded node in it, yet they counted as spares,
and no new one was opened. The quick nodes then stood idle. Run for five minutes, the old build left 12 real nodes 40% idle, and once receipted 9 MB in 75 s. Now a spare must have room for a long append.

The last row has the best ratio, and gets it by making twelve nodes slower. We left it out.

## Measured

| after the first 75 s | 12, before | 12 | 48 |
|---|---|---|---|
| segments in an append | 9.6 | 10.1 | 7.5 |
| sealed alone, of all seals | 4.4% | 0.1% | 0.3% |
| moved, of those saved | 12% | 5% | 1% |
| the nodes' cores, busy | 60% | 96% | 98% |

Appends are as short as ever with four gateways, and it costs nothing.

## What is left

- One gateway still overruns a one-core node on a stale offer of room, is told "busy", and moves the append. That is the 5%, and part of why 48 nodes look better than linear.
- A gateway keeps at most 24 more idle sectors than busy ones. Under a load that never lets up they all end on the slowest nodes, which then set the pace: the model loses a twentieth by eighteen minutes.
  Closing empty sectors and drawing again won that back, but paid two to four opening fees for each sector filled, and lets a gateway shop for nodes. Not built.
- The reading back of 8 GB was nearly all done within a minute, and then took most of another for the last of it. Every file was right. We did not find out why.
