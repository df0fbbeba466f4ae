# Simulating the ledger and the verifiers

**The problem.** A storm on real processes takes 100 s and does not repeat, and the model checks leave out clocks and restarts. The
flaws that we feared need three things at once: a liar, a partition and a restart, say. That takes thousands of runs, each of which can be run again.

    cargo xtask sim --runs 10000                      # 7 minutes on 6 threads of a busy machine, in the dev profile
    cargo xtask sim --from 8399 --runs 1 --describe   # one seed, with its faults

## What is real

| option | trouble |
|---|---|
| whole verifiers on commonware's deterministic runtime | ours run on tokio with real sockets, and the cost would go on consensus, which we did not write |
| a toy ledger, as in the tests of rounds | misses what happens between the ledger, rounds and inspections, where the worst bug below was |
| **the real `Ledger`, `Rounds` and `Schedule`; models of the rest** | the glue in `prove`, `inspect` and `execute` is imitated, and not run |

The first two rows are reasoning. Signatures are real wherever the ledger checks them. To afford that, each block is executed once for all
the verifiers, and each beacon is signed once; shares are tokens. A restarted verifier restores its pages and replays six blocks for itself, and must match.
A run of 21 virtual seconds then takes 0.14 s of CPU.

Consensus is one order that grows while a leader has a quorum. A lying leader censors, reorders and replays, and verifiers learn of blocks at different
times. Up to f verifiers tell one to three of the lies in `liars.rs`, and all of them leak their shares. Up to two of nine nodes reseal, forge, hoard or replay,
and a quarter of the uploads are in bad faith. Up to seven faults strike in the first 16 s. In two runs of five the verifiers also stall again and again, and a node may aim just
past each deadline. The network must then converge, while the liars go on.

The observer holds each honest verifier to the promises, and not only the ledger, since liars can always add f votes to one mistake.
The resealer is given 2.25 deadlines, where a real one needs four.

## What it found

The first 10,000 seeds broke the rules in four ways, and a later change in a fifth. [bugs.md](bugs.md) has each with its test.

- **Honest nodes were faulted for the verifiers' outage** (35 of 2,000 seeds). We had thought that abstention covered it, but a verifier learns that it is cut off
  only from a slot, and a halted ledger has none. One seed in 2,000 hinted at it; adding that pairing as a fault of its own showed the rest.
- **The stale beacon after a restart** (3 of 2,000), which [we had left open](pacing-and-stale-beacons.md). Asking peers cannot close it, since the share may have gone to a liar alone.
  Nor can a record on disk, which may be rolled back. A number on the ledger can, for one vote at each start. The seeds that found it set back the disks of all honest verifiers at once;
  the regression test needs only one.
- **Hearing no node was not isolation,** and **a slot was hurried** (one seed in 10,000 each).
- **Rationed excuses** made a verifier say no for a long stall of its own. The ration has since [gone](abstention.md).

With [voids made up node by node](abstention.md), seeds 0 to 9,999 break nothing in 215,000 virtual seconds, and the slowest converges 20 s after its faults stop.

| runs that reached | | | |
|---|---|---|---|
| a liar | 7,469 | a void, or a lap | 3,929 |
| seven verifiers | 3,293 | a stale beacon | 6,446 |
| a restart | 3,959 | a stalled verifier | 2,439 |
| a refusal | 9,631 | an isolated verifier | 855 |
| a faulty verdict | 7,203 | an excused proof | 1,734 |
| a repair | 6,783 | an unproven verdict | 3 |
| a reseal refused | 4,582 | a forged seal | 1,233 |

## Can it fail?

Each patch in `tools/sim/bugs` is named for the checker that must catch it: `cargo xtask plant --sim` tries them all. Those in witnesses went [with them](witnesses.md#how-it-is-tested).

| bug | seeds of 100 that object |
|---|---|
| every beacon is fresh | 2 |
| one share pulls the others along | 13 |
| one no is enough to fail | 28 |
| a slot counts with f+1 taking part | 16 |
| a void part is never made up | 4 |
| a void sweep pays a debt | 2 |
| a proof is excused for four deadlines | 1 |
| an append does not wait for its inspection | 74 |
| a repaired replica may lose its last segment | 72 |
| a checkpoint forgets a counter | 28 |
| no repair starts | 71 |

## With batches as the only write path

The sections above describe runs in which nodes sealed before the receipt, and windows had four slots. Now every run has pads, the gateway's real planner, and windows of ten slots.
On 1cf3f39, seeds 1,000,000 to 1,009,999 broke nothing in 265,000 virtual seconds. Of those, 2,623 reached an overdue seal, 8,142 a repair and 127 a delayed verdict.

Two allowances had made the checkers weaker on tails, and both were narrowed.

- A node that was down while it had any tail was excused for every overdue seal in two windows, and one failed check of a seal excused it for good. Now a replica is excused only while one of its segments
  is a window old, and only if its node could not work or be reached after that segment was complete. Eight runs of the 10,000 needed that.
- A node with nothing sealed when a window opened was not held to a full sweep. Now every node that held a replica is, and slots that draw only fresh bytes no longer count towards it.
  The first version of this rule was wrong in 3 of 700 seeds with flapping links: it expected a sweep of a replica that was saved later in the block that closed the window.

| bug | seeds that object |
|---|---|
| every beacon is fresh | 5 of 100 |
| one share pulls the others along | 13 of 100 |
| one no is enough to fail | 28 of 100 |
| the verifiers' outage counts towards repair | 7 of 300 |
| a timely commit does not stop the clock | 1 of 300 |
| a seal is overdue only after a second window | 6 of 100 |
| a slot counts with f+1 taking part | 9 of 100 |
| a void part is never made up | 9 of 700, and none of the first 100 |
| a void sweep pays a debt | 3 of 300 |
| a debtor is asked for nothing | 13 of 1,000 |
| an unanswered slot is forgotten | 77 of 100 |
| a proof is excused for four deadlines | 3 of 100 |
| nothing waits for its inspection | 48 of 100 |
| nothing waits for its first challenge | 72 of 100 |
| a repaired replica may lose its last segment | 81 of 100 |
| a checkpoint forgets a counter | 13 of 100 |
| no repair starts | 81 of 100 |

The void part that is never made up used to be caught by 4 seeds of 100, so its patch now asks for 1,000. We also planted that bug for only the nodes that have nothing sealed, and none of 1,000 seeds objected.
Nearly every node starts a run with sealed replicas, which is the likely reason. So the sweep of a node that has only tails is checked, but that check has not been seen to catch a bug.

## With the stricter checker of outages

On ae98fd4, seeds 20,000,000 to 20,000,499 of each kind broke `Converges` five times, all with `--gang`: [returning nodes stayed absent](bug-returning-nodes-stayed-absent.md).
After that fix, seed 20000025 with `--flapping` found [a strike for an outage that began during a pause](bug-short-outages-cost-collateral.md). After both, the first 300 of those seeds of each kind broke nothing.
That is far short of the 10,000 of each kind that earlier rules had.

## What it does not show

- A monotonic clock that stands still while its machine is suspended makes a late proof look timely. Such a verifier is one of the f faults. Clocks here only drift, by up to 3%, and leap
  ahead, and a slot that follows a leap may come early.
- The observer excuses an outage of under half a deadline. The `short_outages` tests of the verifier have those.
- There is no change of committee, no leaving node, no sector that ends, and no byte of data. Clients read the true ledger; `cargo test -p client` has the verifiers that lie to them.
