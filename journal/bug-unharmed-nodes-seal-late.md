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

**What remains.** A node whose cores are taken away is still late. `a_segment_is_in_time_although_other_programs_take_nearly_all_of_the_cores` is expected to fail.
