# One lying verifier can freeze every lane once a window

**This bug is open.** We knew of it from [the design of lanes](lanes.md). A verifier that announces a new journal is excluded from every open lane, and the ledger freezes them all. A liar can do that once a window.

**What it costs.** We deleted one verifier's journal and restarted it three times, 15 s apart, on a devnet with windows of 12 s and three writers. None of 381 uploads was refused, the slowest took 0.58 s, and all read back.
With plain restarts none of 376 was refused, and the slowest took 0.76 s. Both sealed 11 MB. That devnet has few lanes and a cheap seal, so it does not show what replacing every lane's pads at once would cost at full size.

**Why it stays.** The ledger could exclude the verifier and leave the lanes open. But a second lost journal [strands](../docs/design/lanes.md#stranded-lanes) every lane that the first is still excluded from, and then receipts rest on the nodes' word. Closing them at once keeps that time short.

**The test** is `one_verifier_cannot_freeze_a_lane_by_claiming_a_lost_journal`, which is expected to fail.
