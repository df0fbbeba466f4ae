# The storm faulted honest nodes, and its rate fell

**Found by** our own [run on 21 machines](storm-with-lanes.md), which faulted 60 honest nodes, slowed down, filled two disks and closed no window.
A later try on one machine, `--nodes 300 --replicas 2000 --slots 90 --appends 83`, had all 270 honest nodes failing after one window.

**Every cause that we found was in the storm's synthetic nodes and gateways, and the product was not changed.** So the swarm's behaviour changed after a failing run, because it did not behave as real nodes and gateways do.
No option, default, limit or check was loosened, and a second model, which did not write the change, checked the referee and its findings.
A third checked the payers. Their load is lighter under overload, since a swarm now refuses lanes that it could not seal in time. That counts against the targets for the rate of appends, but breaks no promise.
So a run shows that no honest node is faulted at the planned load only if it also meets those targets, which the small storm in CI does not require.
The run on many machines has the same options and parts, shares the new swarm, and has not been repeated.

## Causes

We repeated the try on five cores, with no real uploads or harm. From slot 104 honest nodes were overdue, and by slot 126 all 270 were failing and the rate was 0.

| cause | evidence | fix |
|---|---|---|
| A swarm sealed one segment at a time on each of three threads. A real node seals 16 for the price of two | The lone seal took 59% of the swarm's CPU time, and made 0.4 seals a second of the 3.5 needed | It seals in batches |
| A swarm took every lane, however slow it was. So the verdicts were right: its seals really were overdue | The same run | Like a real node, it owes no more than it can seal in a quarter of a window, at its measured pace |
| A swarm never looked at its disk | The two deaths on 21 machines | It sets a segment's room aside before it takes the lane, and leaves a twentieth of the disk free |
| **A synthetic gateway lost sectors for good, so the offered load could only fall.** A fault closes a sector, and so does freezing a lane whose first batch has timed out. A real gateway opens another | In that run all 90 honest sectors closed. In one with no faults, where four verifiers shared a core, 52 of 100 were gone within three minutes | It keeps an empty lane going, and repeats calls that got no answer. The report counts the sectors that have ended |
| A swarm kept every batch in memory | 7 GB a window, by arithmetic | It forgets a segment's batches once the seal is accepted |

The lost sectors fit the run on 21 machines, where the verifiers grew idler as the rate fell. We no longer have its logs, so that is not shown. Nor can we now tell whether its 60 nodes were really late.

We had suspected two things that grow. Neither mattered at 83 batches a second: the rate was level for a whole window, the referee's fetches and all its other work took 6 s of CPU time, and a swarm went from about 2.6 cores to 2.9 and a verifier from 1.2 to 1.4.
The swarms now ask for a segment's batches once a slot, as real nodes do, and not once for each batch.

**A first fix failed.** It let each node owe two seals, whatever the swarm's speed, and still sealed at low priority. In the first overload run below, 126 honest nodes were then failing by slot 316, and those that we looked at were overdue.
The same run with the measured ration faulted none.

## The runs

[The run at 83 batches a second](../docs/reference/scale.md#on-one-machine) is in the reference. For overload, each part was started with `--play`, so that the four verifiers could be confined to few cores. The disks were small file systems in memory.

| | synthetic nodes on `production` | real nodes on `small` |
|---|---|---|
| options, beside `--appends 833 --real-nodes 3 --mean-kib 4` | `--nodes 300 --replicas 2000 --slots 240 --reads 60 --starve-s 40` | `--profile small --nodes 60 --replicas 150 --slots 80 --accounts 100 --cheaters 6 --reads 600 --starve-s 20` |
| cores for the verifiers; for the rest. Builds shared them | 2; 3 | 1; 4 |
| batches saved a second | 5 | 1.2 |
| the window | closed within 12 minutes, instead of 8 | closed after 122 s, instead of 40 |
| verdicts; honest nodes faulted | 303 of 303; 0 | 63 of 63; 0 |
| cheaters caught | **29 of 30** | **5 of 6** |
| honest proofs that the swarm itself timed as late | 45 | 0 of 21,432 |
| disks | The swarm's 14 GiB stopped at 95%, and it refused lanes | Each real node's 32 MiB stopped at 15, since a node leaves 16 MiB free |
| real uploads | None. The real nodes lent no pads, since a seal took them over a quarter of this window. So the referee gave no report, and we read the verdicts with `lanternvault verdicts` | 8,715 of 10,492 were refused. The gateway logged 18 held-up batches, 8 for a missed first challenge. No read failed, and no saved file was lost |

Both cheaters that passed were of the kind that shows the right leaf a tenth of a deadline late. The verifiers had stalled, and [excused](../docs/design/protocol.md) those proofs. They excuse none after two deadlines, and a real reseal takes at least six on `production`.

Failed batches neither filled a real node's disk nor faulted it. A node checks its room and its ration at each lane's first batch, and counts the lane as a whole segment.

## Tests and cost

`a_swarm_takes_no_new_lane_while_it_owes_more_than_it_can_seal_in_time` fails without the ration. The other changes are shown only by these runs and by the small storm in CI. The fixes cost the product nothing. A swarm now needs room for one more segment for each node.

## Left open

- No storm has passed at full size on this design. It needs about 32 cores and 96 GiB for over half an hour, so no test in CI can show that.
- A stalled verifier cannot tell a late proof from one that it delayed itself, so it excused both. [An overloaded one now can](timing-proofs-by-the-kernel.md).
- A failed batch still ends its lane, and its payer pays for a whole segment. `a_failed_batch_between_two_small_ones_costs_less_than_half_a_segment` freezes a lane as a gateway then does, and is expected to fail.
- Overloaded verifiers save far less than they could. Four on two cores saved 14 batches a second at first and 5 on average, partly because the swarm refused lanes. Four on one core judged a slot every 7 s while they saved almost nothing.
  In one such run, checking Ed25519 signatures led their profile. We suspect the transactions and votes that are sent again every second, and have not shown it.
- A swarm's stopwatch starts when its handler runs. Time in the socket or in the runtime's queue shows only in a separate figure, the longest stall.
