# Unharmed nodes sealed late, for a cause that is still not shown

Six [runs on a crowded machine](promise-check.md#the-runs-on-lanes) failed an unharmed node for a late seal. We read the logs of one, `locks` with seed 210021665, whose windows are 10 slots of 0.5 s.

Two nodes each failed one replica in window 2. Neither logged a failed seal or commit. In the seconds before, a verifier sat out slots because it had stalled, and a `status` that usually took under 0.1 s took 2 s. Window 2 took at least 6 s instead of 5.

A node lets a segment wait for others until a third of a window is left, which was 1.7 s there. So one stall of 2 s would be enough. That fits the logs, but they do not say when either seal began or ended.

A second suspect is that a node counts open slots as time that it still has, although a ledger that has lagged can settle them at once. That profile keeps 6 slots open, or 3 s, which is more than the reserve. The run did not record slots finely enough to show this.

**What has changed since.** A segment's wait for others now leaves out the open slots (`a_segment_that_waits_keeps_its_reserve_even_if_every_open_slot_is_settled_at_once`). That costs 3 s of waiting on `rig`, and 14 s on `production`.
It is unlikely to be the whole cause, since no segment waits for longer than ten lone seals take, which was under a second in those runs.

A node now logs each seal, with when it was due, began and ended, and each commit that the ledger took over two slots to accept.
