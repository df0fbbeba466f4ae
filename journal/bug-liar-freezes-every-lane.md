# One lying verifier can freeze every lane

**This bug is open.** We knew of it from [the design of lanes](lanes.md). A verifier that announces a new journal is excluded from every open lane, and the ledger freezes them all. Under rules 11 a liar could do that once a window.

**What it costs.** We deleted one verifier's journal and restarted it three times, 15 s apart, on a devnet with windows of 12 s and three writers. None of 381 uploads was refused, the slowest took 0.58 s, and all read back.
With plain restarts none of 376 was refused, and the slowest took 0.76 s. Both sealed 11 MB. That devnet has few lanes and a cheap seal, so it does not show what replacing every lane's pads at once would cost at full size.

**Why it stays.** The ledger could exclude the verifier and leave the lanes open. But a second lost journal [strands](../docs/design/lanes.md#stranded-lanes) every lane that the first is still excluded from, and then receipts rest on the nodes' word. Closing them at once keeps that time short.

**What rules 12 do.** The wait for the next announcement doubles from the fifth on, and one is forgotten every 48 windows. So a liar gets about one freeze a day on `production`, in place of 48.
An honest verifier votes in no lane while it waits, and uploads stop if more than f do. That is why the first four cost no more than before: an operator may need several tries to get a disk right.
`a_verifier_that_keeps_losing_its_journal_waits_longer_each_time_until_that_is_forgotten` holds this.

**The test** of what remains is `one_verifier_cannot_freeze_a_lane_by_claiming_a_lost_journal`, which is expected to fail.
