# A node that is short of cores seals late, and goes unpaid

*The two fixes on this page have been replaced by [a new seal queue](seal-queue.md), which also has timings of these seals.*

**Who found it.** Independent checks of the promises. The README had it as a limit.

**How it shows.** In three runs of the check, nodes that were not being harmed failed one window each, for a late seal: `gaps --postgres` (seed 19635907) and `absence` (19635914) at 6f06f79, and `uploads --postgres` (50417013) at 5fb1790.
No data was at risk.

It showed again after the fixes below: in `absence` (19051314) at edbb896, and in `eclipses` (82014752) at 463e9318, which also had the fix for repairs.
There nine nodes on two cores sealed one burst of writes at once, before any harm, and three failed a window of 2 s. In those seconds two nodes did not mask a batch, and two logged that a seal took over a quarter of a window.
The logs do not time the seals, so they do not show whether that fix, which lets more seals run at once, played a part.

## What happened

The records of `absence` show a commit that came late, and no check that failed: no verifier logged a missed challenge or a segment that did not come.
Four nodes had just restarted and were redeeming and repairing, and uploads took three times as long as a second before. The node that was faulted refused batches half a second before two verifiers were paused, so its trouble began before that pause.
A window there lasts 2 s, and a segment that fills for half of it leaves 1 s for the seal and its commit.

The logs do not time seals, so we ran that profile again with timers added, with uploads and no harm at all, on a machine with a load average near 400. Honest nodes failed four windows of 516 in the same way.
The slowest seals took 1.1 to 1.4 s, for 33 to 50 ms of CPU time. Storing one took 3 ms at the median, and committing it 140 ms. So the cause is a lack of CPU, and the node made it worse in two ways:

- It began each seal at nice 5, and only that starved thread could notice that it was late. One with 370 ms left stayed there for 750 ms.
- It measured its share of a core only while a segment was waiting in the queue, which is seldom. So it mostly assumed a whole core, both when it started a seal and when it took a segment. And however busy it was, it always took one.

## What is fixed

- A batch whose deadline is under 3 s away runs at normal priority from the start.
- For a window after each batch that it is sent, the node measures its share of a core every second, and its ration goes by that. It takes nothing while two measurements running say that one seal would take over three eighths of a window.

The tests are `a_quick_batch_with_a_near_deadline_never_runs_at_low_priority` and `a_node_that_has_become_busy_takes_only_what_it_can_seal_at_its_present_speed`, which fail without these changes.
They cost 2% of one core on a node that is taking uploads, and a node that is very busy now refuses uploads that it used to take.

In one run of 150 s beside the old code, 12 of 2,235 commits were confirmed after their due tick, against 25 of 2,325, and one window was failed, against two. That is too few to measure the gain, and it shows that the bug is not gone.
In that run the slowest batch had normal priority throughout, and took 1.6 s for 72 ms of CPU time.

A node's [own repairs could also delay a seal](bug-repairs-make-seals-late.md), which is fixed too.

## Why the rest cannot be fixed

Other programs can take the cores after the node has signed for a batch, and no measurement beforehand can rule that out. A node without privileges cannot go ahead of them. Taking less only moves the slowdown at which it happens.

The ledger cannot excuse it either. A node that is slow and one that puts its seal off send the same messages at the same times, so any rule that spares the first spares the second.
The deadline is what bounds the time for which [conspirators can pass with one copy](limits-of-verdicts.md#conspirators-pass-with-one-copy-until-their-seal-is-due), and a longer one has the same fault at its own end.

**The test.** `a_late_seal_fails_only_the_windows_in_which_it_is_overdue_and_costs_no_collateral` in the ledger holds the rule, which is [a stated limit](checking-the-limits.md).
