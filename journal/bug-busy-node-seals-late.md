# A node that is short of cores seals late, and goes unpaid

**Who found it.** Independent checks of the promises. The README had it as a limit.

**How it shows.** In three runs of the check, nodes that were not being harmed failed one window each, for a late seal: `gaps --postgres` (seed 19635907) and `absence` (19635914) at 6f06f79, and `uploads --postgres` (50417013) at 5fb1790.
No data was at risk.

**The likely cause.** A node takes no more than it can seal in a quarter of a window, at the speed that it has measured. Other work can slow it after it has taken the data. All three runs shared their cores with other work, and their windows last seconds.
We have not shown that this was the cause. In `absence`, two verifiers had also just been paused for half a second, though 77 such pauses alone faulted nobody.

**Why it is not fixed.** The ledger cannot tell a slow node from one that puts its seal off, and the deadline is what bounds the time for which [conspirators can pass with one copy](limits-of-verdicts.md#conspirators-pass-with-one-copy-until-their-seal-is-due).
A node could take less, but that only moves the slowdown at which it happens.

**The test.** `a_node_that_is_short_of_cores_and_seals_late_fails_no_window` in the ledger shows the rule, and is expected to fail.
