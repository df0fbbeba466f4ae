# The end of a window left a node no time to commit its seal

**How it showed.** With [the new seal queue](seal-queue.md), two unharmed nodes still failed one window of `absence` (seed 112950014) for late seals. We had put all such failures down to a lack of CPU.

## Cause

The record shows one under-replicated sector, about a second into window 31 and before the next harm could have had an effect. Four nodes had just returned, and repairs made writes take 0.9 s.

In that scenario a window is ten slots of 200 ms, and a proof may take 1 s. The ledger gave a node the slots that were open when its segment became complete, and a quarter of a window more, rounded down.
Slots are not opened across the end of a window. So the time that a node got depended on where in the window its segment became complete: up to 12 slots at the start, and as few as 3 at the end.
The first slot of a window can also be settled at once. That leaves 0.4 s to hear of the segment, seal it and commit, where the node's ration allows 0.5 s for the seal alone. **A node that kept to its ration could be late.**

The old logs do not say when that segment became complete, so we logged every completion and commit in the ledger, and ran the seed again with the longer allowance. The machine's load average rose from 25 to 215 meanwhile.

| slots that the old rule allowed | commits | late by the old rule | late by the new one |
|---|---|---|---|
| 5 to 7 | 78 | 5 | 0 |
| 8 to 12 | 207 | 0 | 0 |

A second run beside it had one commit of 137 that came 53 slots late. The scenario kills nodes for 20 s, which fits, but we did not check that this node was one of them.
Neither run has a verdict, since by mistake both wrote their histories to one file.

The node had a fault of its own here. Once a segment's time had run out, every width of batch left a slack of zero, and the tie went to the widest. So the latest seals took waiting repairs along, which makes a batch up to 3.4 times slower.
We found that by reading, and do not know whether it played a part in this run.

## Options

| | |
|---|---|
| A smaller ration | The late batches have one to three segments, so it gains nothing |
| Add the round trip to every profile's time to seal | Segments would fill for less time on short secure windows, and the simulation's profile would lose its bound of one window |
| **Add it where the deadline already moves** | Chosen. A node gets the time of its ration, one proof's deadline for the round trip, and one slot. No secure profile changes |

`rig` and `production` already leave at least 20 and 331 later slots, and by the same sum need 17 and 229. So the bug was confined to insecure profiles with very short windows.

**Tests.** `a_node_has_time_to_seal_and_to_commit_wherever_in_a_window_its_segment_becomes_complete` and `a_tail_whose_time_has_run_out_shares_its_batch_with_no_repair`.
Each fails without its fix. With both, `absence` held at that seed, in one run at load averages of 135 to over 1,000.

## Profiles that only just fit

That left a custom profile which only just fits its window with the bare quarter after a stall of the ledger. With lanes the same became true of `rig` and `production`, whenever a lane was slow to close.

Under rules 11 every profile has the round trip. Where it would not fit in the window, segments fill for a slot or two less, so that a lane which closes promptly is still due within a window. `rig` and `production` fill for as long as before.
The test is `a_stall_of_the_ledger_leaves_time_to_seal_and_to_commit_on_any_profile`.

It costs those slots of filling. After a slow close, conspirators also have a deadline and a slot more before they must seal.

**What remains.** A node whose cores are taken away for longer than all of that is still late.
