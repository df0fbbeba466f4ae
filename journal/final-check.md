# The check after the last fixes

An independent check, by someone who wrote neither the system nor its tests, of the release build of d45540d, on 67 VMs. The seeds were new, and
each was run once. Nothing failed on that build, and the control that was meant to fail did.
One later change, 0d18ffd, [broke the stated time for repair](#0d18ffd-fails-the-stated-time) on a busy machine and was reverted, so the program is again that of d45540d.

| `cargo xtask …` | where | runs | failed |
|---|---|---|---|
| `chaos --seed 5001 --runs 100`, and `--seed 5201 --runs 50` | one at a time on 4 cores | 150 | 0 |
| `chaos --profile rig --seed 5101 --runs 8`, 20 windows of storm | one on 8 cores | 8 | 0 |
| `sim --from 100000 --runs 10000`: 211,046 virtual seconds | 4 VMs | 10,000 | 0 |
| `diary`, with 18 power cuts, 12 of them on capped disks | 15 VMs | 1 | 0 |

Not repeated here: `cheat`, `plant`, fuzzing, `production`, and the storms on [starved verifiers](chaos.md#starved-verifiers), a limit that stood then.

## 0d18ffd fails the stated time

That commit has repair pause while the machine is crowded. It was checked on 34 more VMs, and not with the simulation or power cuts. `chaos --seed 5301 --runs 52` passed.
**Of eight storms with `--profile rig`, six broke `5_rebuilt_and_converged`,** one passed, and one had not ended when our time did. No other checker objected.

| seed | 5401 | 5402 | 5403 | 5404 | 5406 | 5407 | 5408 |
|---|---|---|---|---|---|---|---|
| `--windows` | 4 | 4 | 4 | 4 | 8 | 8 | 8 |
| seconds to rebuild a node | 213 | 212 | 139 | 186 | 194 | 143 | over 240 |
| seconds allowed | 141 | 129 | 110 | 170 | 134 | more | 182 |

The likely cause: a whole network under load on 8 cores mostly has 14 to 47 threads running, and over 7 counts as crowded, so a restore works for an eighth of its time.
The storms were shorter than those below, and so had less to rebuild, yet the quickest was slower than the slowest of those. The test takes half the cores to be spare, and was not changed.

## The storms on d45540d

| | `small` | `rig` |
|---|---|---|
| harms | 6,748 | 306 |
| writes saved, refused, unanswered | 103,843, 34,537, 32,495 | 6,405, 3,499, 7,447 |
| bodies and listed names compared | 651,570 | 151,143 |
| receipts verified | 222,563 | 13,731 |
| verdicts that had to fail, and to pass | 549, 11,025 | 46, 972 |
| longest to mark a loss | 5.3 s | 1.0 s |
| to rebuild a node | 22 s at most | 54 to 134 s, at most 52% of the stated time |
| longest to converge after a storm | 25 s | **142 s** |

The 142 s was seed 5108, where the storm left two nodes with about 14 faulty replicas each. Uploads worked after a second, and the count then fell over seven windows.
The other seven took 31 s at most. Convergence has no stated time, and is given four minutes.

## Power loss

Runs 1 and 2 of [power-loss.md](power-loss.md) again, one after the other on one network, with the same load and caps, and with the cuts timed from the logs of the first attempt.
This time the client outlived the cut of everything, so the uploads then in flight were checked too. As a control, 15 more VMs took the same cuts at the same time,
with a dev build from before segments were [read in pieces](bugs.md).

| after both runs | d45540d | control |
|---|---|---|
| acknowledged files that did not read back, or whose receipt changed | 0 of 13,096 | 0 of 12,368 |
| refused uploads that exist | 0 of 123 | 0 of 69 |
| unanswered uploads, neither whole nor absent | 0 of 2,922 | 0 of 3,752 |
| copies of segments that were not served | 0 of 831 | 0 of 783 |
| verdicts heard that changed at any verifier | 0 of 3,456 | 0 of 3,456 |
| openings that nodes owned up to as late | **0** | 567 |
| faulty verdicts in 20 windows | 9 | 52 |
| replicas that the ledger had repaired | **0** | **51**, which fails the check |

Three whole proofs still reached the verifiers late, each within about 3 s of its node's start. Those, and the nodes' time without power, are the only misses in the
verifiers' logs. No node found a segment missing at its start, and no log has a panic. It is one run, and the two builds differ in more than that fix.

## Tests that their own authors changed

These were read, and not tried against new planted bugs.

| change | as strict as before? |
|---|---|
| Storms wait for their victims to hold data (f4f5d6a), pause verifiers in turn (2ac397c), and follow copied sockets (8bfb160) | Stricter. No checker, limit or drawing of harms has changed since a76bd67 |
| The test of full disks reads a verifier's log (d74dc0d) | Stricter, though it reads only one of the two |
| `5_receipts_stand` no longer wants equal certificates ([why](chaos.md#wrong-guesses)) | **Looser, of necessity:** the old rule forbade repair. Root, owner, term and each replica number are still held. It does not ask that a new number came from a real repair |
| `diary check` reads from a sector's holders, and counts any repair (bc3d821) | Yes: all three must be those named, and must serve. The control fails it |
| The cut-off handover test, weakened in 47051b4 and restored in 111990a | Stricter: all addresses are relayed, and it asserts that the member fell behind |
| An inspection lasts at least 40 s (a49c2a9) | It changes the system, and no test's limit |
| The seal's edge values (c8ba2ae, 1b79f83, 7c3b92e) | The same values, and an assertion that all fit. Batches of 1, 2 and 4 replaced one of 3, which has since been put back. **The kernels for wider batches meet no edge values;** only the first lane ever did |

## What no storm's checker covers

| promised | held only by |
|---|---|
| Each replica in a receipt passed its first challenge; replayed proofs fail; 99% for a partial shortfall | `cheating_nodes`, `cheat` and the simulation. Nobody lies in a storm, and its hollow node has lost everything |
| Each of the three replicas can be read, after repair | `diary check` and single tests. A storm believes the ledger's count, and reads through the gateway |
| A refusal is not charged; escrow, pay and collateral add up | The ledger's tests and single tests, never under a storm |
| Earlier versions stay; conditions on writes; two writers to one key | Single tests at most. A storm has one writer for each key, and reads only the newest version |
| Renewal, the end of a term, a change of committee, a node that leaves | Single tests. Neither the storms nor the simulation have them |
| An acknowledged part survives power loss; folders are synced; torn blocks | **Nothing.** The diary sends no parts, and these cuts cannot show the other two |
| A sixth of the nodes in the stated time; 800 TB in a day | `flood`; and nothing. A storm times the loss of one node of eight |

Three checkers could be sharper. `5_verdicts_stand` sees a verdict that changes, but not a whole window that vanishes from one verifier, which `diary check` does.
`5_unharmed_keeps_running` excuses any exit on a bad disk, even a panic. And a checker with no cases passes, so read the counts; none was zero in these totals.
