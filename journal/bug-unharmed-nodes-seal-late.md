# Unharmed nodes sealed late, for a cause that is still not shown

Six [runs on a crowded machine](promise-check.md#the-runs-on-lanes) failed an unharmed node for a late seal. We read the logs of one, `locks` with seed 210021665, whose windows are 10 slots of 0.5 s.

Two nodes each failed one replica in window 2. Neither logged a failed seal or commit. In the seconds before, a verifier sat out slots because it had stalled, and a `status` that usually took under 0.1 s took 2 s. Window 2 took at least 6 s instead of 5.

A node lets a segment wait for others until a third of a window is left, which was 1.7 s there. So one stall of 2 s would be enough. That fits the logs, but they do not say when either seal began or ended.

A second suspect is that a node counts open slots as time that it still has, although a ledger that has lagged can settle them at once. That profile keeps 6 slots open, or 3 s, which is more than the reserve. The run did not record slots finely enough to show this.

**What has changed since.** A segment's wait for others now leaves out the open slots (`a_segment_that_waits_keeps_its_reserve_even_if_every_open_slot_is_settled_at_once`). That costs 3 s of waiting on `rig`, and 14 s on `production`.
It is unlikely to be the whole cause, since no segment waits for longer than ten lone seals take, which was under a second in those runs.

A node now logs each seal, with when it was due, began and ended, and each commit that the ledger took over two slots to accept.
It also logs a seal that was slow to check and sync, and one whose check failed, since the ledger calls both overdue.

## What those logs showed

We ran `locks` again at that seed, on three cores that it shared with two other networks. No node was faulted. Of its 147 seals, none waited over 0.75 s to begin, and no commit was slow.
But the seal itself took up to 3.1 s, where the quickest took under 0.1 s. In a run of `repair` (41156701) on a crowded machine, seals that began within 40 ms took 38 s.
So in both runs the time went to a lack of CPU. We have not seen a node with cores of its own seal late, and the first runs' logs cannot show that theirs had the same cause.

## Two delays of the node's own making

Reading found both. We do not know whether either played a part in the runs that failed.

- **A segment spent its time to commit on waiting.** Short windows [get extra slots](bug-no-time-to-commit.md) for the round trip to the ledger, and the node counted those as time in which to wait for other segments.
  It now plans as if it had only the quarter of a window that it had before those slots were added. The test is `a_segment_spends_none_of_its_time_to_commit_on_waiting_however_short_the_windows`. Networks with such windows seal narrower batches, and the built-in profiles do not change.
- **A finished seal waited behind new pads.** Seals and pads took turns to be checked, and a pad kept its turn while it was written and synced. So on a slow disk a segment that was due could wait for a whole batch of pads.
  Their writes now take turns of their own. The test is `no_seal_waits_to_be_checked_while_a_pad_is_being_synced`. It costs one more segment of memory for each sealing thread.

## A test of overload that shared its cores

`nodes_that_are_offered_twice_what_they_can_seal_refuse_the_excess_and_are_not_faulted` failed once in CI, where it shared four cores with other tests. One node failed window 2, and CI did not keep the reason.
We ran it on four cores under several loads. A lone seal took about 2 s of them, and most segments had 18 s.

| load | networks that failed | longest seal |
|---|---|---|
| none | 0 of 1 | about 5.5 s |
| three such networks at once | 0 of 3 | 12.4 s |
| the same, and half of each core taken from the 47th second | 2 of 3 | 23.5 s |
| 12 busy loops and half of each core taken, both from the 27th second | 1 of 1 | 39.9 s |
| three other tests' networks, and half of each core taken at times | 1 of 1 | 27.4 s |
| no neighbours, and half of each core taken twice, for 15 s and 25 s | 0 of 1 | 9.8 s |

Every fault that we read was an overdue seal, in window 2. Beside the busy loops, we followed one node's thread. It began its batch within 1.2 s, at normal priority, and was ready to run at every look.
It got a ninth of a core, so 4.2 s of work took 38.7 s. At that share one lone seal would have used all the time, and the node owed eleven.

Under the milder loads a node might have been in time if it never waited for other segments, filled spare lanes or lowered its priority. We did not test that. It plans to survive a slowdown of two times, and [a larger margin costs receipts and reads](seal-queue.md#what-each-part-gains).
The node is unchanged. The promise is made for a node with cores of its own, so the test needs them too. They do not help if a host takes much more than half of each.

**What remains.** A node whose cores are taken away is still late. `a_segment_is_in_time_although_other_programs_take_nearly_all_of_the_cores` is expected to fail.
