# The check after the last fixes

An independent check, by someone who wrote neither the system nor its tests. It began on **429cf5a** and ended on **780884a**, which differs only in when a seal changes threads.
Each seed was run once on each build, in release unless it says otherwise.

**Two storms failed.** In one [repair missed its stated time](#ee7f287-fails-the-stated-time), and 780884a has the same reserve; [fbe4a11 mends that](#ee7f287-fails-the-stated-time). The other, seed 8039, broke no promise, but never had the witness that it is run for.
It had 79 harms in 13 windows, and a verifier reads for 128 deadlines after a bad spell, which is the likely cause and was not traced.

| `cargo xtask …` | cores | runs on 429cf5a | on 780884a | failed |
|---|---|---|---|---|
| `chaos --profile rig --windows 8`, seeds 8201 to 8204 | 8 each | 4 | | **1** |
| `chaos`, even seeds from 8002 to 8054 | 2 each | 8 | 19 | 0 |
| `chaos --gateways 2 --resend`, every fourth from 8001 to 8053 | 2 each | 5 | 9 | 0 |
| `chaos --witnesses`, every fourth from 8003 to 8055 | 2 each | 4 | 10 | **1** |
| `chaos --runs 4 --jobs 4`, seeds 33 to 40 of those that [used to fail](chaos.md#starved-verifiers) | 1 each | 4 | 4 | 0 |
| `sim`, 7,000 from 300000 and 3,000 from 310000, in the dev build with [tightened checkers](#tests-that-their-own-authors-changed) | | 10,000 | | 0 |
| the same with `--witnesses --from 307000`, of which 1,170 had a witness | | 3,000 | | 0 |
| `cheat resealing` | 8 | 1 | | 0 |
| `diary`, with nine power cuts, and again with full links | 12 VMs | 2 | | 0 |

All but `diary` shared one machine of 32 cores, and each storm was pinned to its own. For some minutes builds, `attack` and the simulation ran beside them.

**Not run:** the other 192 of the 200 storms on one core, and any of them in the dev build; `cheat short`, `control` and `--stalls`; `plant`, but for the one new bug below; a control for the power cuts; fuzzing, `flood`,
`storm` and the test suite; any storm on PostgreSQL or with decoders; anything on `production`.

## ee7f287 fails the stated time

| `rig` seed | segments lost | rebuilt in | stated | the storm converged in |
|---|---|---|---|---|
| 8201 | 41 | 135 s | 173 s | 20 s |
| 8202 | 65 | 184 s | 203 s | 150 s |
| **8203** | 15 | **122 s** | **109 s** | 156 s |
| 8204 | 76 | 184 s | 255 s | 125 s |

That commit left a batch of n repairs 1/n of a core while the machine is crowded, where it had had up to 2.2/n. A batch then runs at just its reserve, so it takes n times its own time on a core: about 8.5 s a segment,
and the stated time allows about 2. By the nodes' logs, replicas of 9, 11, 12, 15 and 16 segments took 79, 89, 103, 138 and 148 s. The one of 11 was the last of seed 8203.

Crowding is counted over the whole machine, so the other storms kept it so throughout. A network alone on 8 cores is [nearly always crowded too](#0d18ffd-fails-the-stated-time).

**A trial bears that out.** A scratch copy of 780884a was given the old reserve, and run beside the same kind of load. Seed 8203 was rebuilt in 57 s of a stated 93, and converged in 74 s. Seed 8201 took 96 s of 159.
That is one run each, and a seed does not repeat how much a node holds.

**fbe4a11 puts the old reserve back.** Its author then ran four such storms at once on the 32 cores: seeds 8203 and 8201, and the new 8301 and 8302. All passed, and rebuilt their node in 62, 73, 71 and 54 s.
A second reader found that the tightened `NoSecondChance` waives its count for a debtor that was asked nothing in the latest window, where the old one did not. That is not mended.
The rest of this check has not been repeated on that commit, which changes nothing else in the program.

## The storms

| | new seeds | two gateways | witnesses | one core | `rig` |
|---|---|---|---|---|---|
| harms | 1,158 | 724 | 533 | 333 | 104 |
| writes saved | 16,022 | 7,847 | 5,010 | 3,455 | 2,637 |
| writes refused | 13,951 | 13,425 | 6,140 | 4,708 | 1,984 |
| writes unanswered | 3,951 | 2,967 | 3,286 | 1,440 | 660 |
| bodies and listed names compared | 110,505 | 45,869 | 47,580 | 25,827 | 65,219 |
| receipts verified | 34,591 | 15,462 | 11,055 | 7,538 | 5,786 |
| verdicts that had to fail | 99 | 52 | 51 | 30 | 55 |
| verdicts that had to pass | 2,222 | 1,018 | 1,463 | 739 | 543 |
| pledges to witnesses | 2,889 | 2,110 | 8,194 | 203 | 0 |
| longest to mark a loss | 4.7 s | 3.0 s | 5.1 s | 4.9 s | 1.4 s |
| longest to rebuild a node | 24.4 s | 27.3 s | 30.1 s | 27.2 s | **184 s** |
| longest to converge | 9.2 s | 13.1 s | 32.0 s | 29.0 s | 156 s |

Seed 8039 is not counted here, though its record passes every checker. Only `rig` is held to the stated times. Convergence has none, and is given four minutes. A checker with no cases passes, so read the counts: every checker had some in each column.

## Cheaters

| `cheat resealing` | windows failed | at 95% |
|---|---|---|
| three with one plain copy | 1,008 of 1,008 | 99.63 to 100% |
| three with one sealed copy: the two without it | 1,008 of 1,008 | 99.63 to 100% |
| keeps hints | 1,008 of 1,008 | 99.63 to 100% |
| honest and shipped nodes, and those who keep that copy | 0 of 1,596 | |

No slot was void. The other cheaters were last measured independently [on 5ada976](#the-checks-before). [cheaters.md](cheaters.md) says what is real in these figures.

## Power loss

A `rig` network of 429cf5a on 12 VMs: 6 nodes of 4 cores, and 4 verifiers, a gateway and a client of 2. [power-loss.md](power-loss.md) says what a cut does. The load was `diary FILE keep --uploads 3000 --reads 3000`.

In the first run, of 300 s, nine cuts took one node, the gateway, all verifiers, all nodes, one verifier, every role within a second, and the verifiers and the gateway again 5 s into their recovery.
Then, with the nodes' disks capped at 100 operations and 4 MiB a second, they took all nodes for 23 s, and every role once more.

The second, of 150 s, cut no power. The gateway was stopped by SIGTERM, and later two verifiers' links were capped at 10 Mbit/s for 70 s.

| | power cuts | a stop, and full links |
|---|---|---|
| acknowledged files that did not read back, or whose receipt changed | 0 of 12,785 | 0 of 7,273 |
| completed multipart uploads that did not read back | 0 of 522 | 0 of 312 |
| unfinished uploads whose acknowledged parts could not be completed and read | 0 of 625 | 0 of 291 |
| refused uploads that exist | 0 of 355 | 0 of 239 |
| unanswered ones that are neither whole nor absent | 0 of 1,940 | 0 of 3 |
| copies of segments that were not served, or had been repaired | 0 of 768 | 0 of 414 |
| verdicts that changed at any verifier | 0 of 78 | 0 of 132 |
| new faulty verdicts | 5, all while the disks were capped | **0** |

No log has a panic. The capped verifiers saw queues of over a second, and sat 39 rounds out as stalled. The stop took 4.5 s, and two uploads had their connection closed with no answer, probably as the process ended.
While all nodes were off the gateway turned to demands for 1,222 reads. It cannot tell a dead node from one that refuses it, so an outage costs it fees.

## What holds the newer promises

[docs/reference/promises.md](../docs/reference/promises.md) has the older ones. Names are of checkers, or of files of tests.

| promised | under load and faults | otherwise |
|---|---|---|
| Every verdict is a pass or a fault, and a delayed one comes in the end | `3_every_window_is_judged`, `ProvedOrFaulty`, `Converges`, `diary`. No storm reached a delayed verdict | `make_ups`, `histories` |
| A debt that is made up in time passes, and is paid | **Nothing.** 264 simulated runs had a delayed verdict, and none ended in a pass: their late nodes vanish when the calm begins | `make_ups` |
| A verifier's full link faults nobody | The second run above, once. No storm caps a link | `verifiers`, `full_link` |
| An owner gets a demanded segment, or the replica is faulty | Only that the bytes are exact, and that no unharmed node is faulted | `cheating_nodes`, `demands`, `inspections` |
| A gateway without the lease answers nothing | `1_saved_stays`, for old and empty disks. No storm has two catalogues alive | `leases` |
| A gateway that is stopped finishes its writes | The second run above, once | `stopping` |
| A file is gone when its first sector ends | Nothing: no term ends in a storm | `endings`, `terms` |
| A replacement can be cancelled or overruled | Nothing: no committee changes in a storm | `administration`, `membership` |
| Appends in lanes, and seals that change threads, are sealed rightly | Verifiers decode each one, and `diary` reads every copy. Nothing counts how many there were | `appends`, `schedule`, `roaming` |
| Repair keeps its stated time on its reserve | `5_rebuilt_and_converged` on `rig`, **which failed** | `flood` |

## What no storm's checker covers

| promised | held only by |
|---|---|
| Each replica in a receipt passed its first challenge; replayed proofs fail; 99% for a partial shortfall; voids give a cheater no second chance | `cheating_nodes`, `cheat`, the models and the simulation. Nobody lies in a storm |
| Each of the three replicas can be read, after repair; a second attempt at a repair seats one node | `diary check` and single tests. A storm believes the ledger's count, and reads through the gateway |
| A refusal is not charged, and a resent file is charged as a copy; fees, escrow, pay and collateral add up | The ledger's tests and single tests |
| PostgreSQL may fail; decoders may hang or die | `gateways` and `decoders` |
| Earlier versions stay; conditions on writes; two writers to one key | Single tests at most |
| Renewal, and a node that leaves | Single tests |
| Folders are synced; torn blocks | **Nothing.** These cuts cannot show either |
| A sixth of the nodes in the stated time; 800 TB in a day | `flood`; and a model. A storm times the loss of one node of eight |

## Tests that their own authors changed

These are the changes since 1306051, beside those that [the third review](third-review.md#the-checkers-that-changed) judged. All but the simulation's were judged by reading.

| change | was the old one wrong? | as strict? |
|---|---|---|
| `NoSecondChance` | It knew no delayed verdict | **No, and now it is.** It added up slots, and left out the first window, where nearly all debts arise. It now matches each part to a later sweep. A new planted bug, in which a void sweep pays a debt, fails 21 of 1,000 seeds, and failed none before |
| `HonestNeverFaulted` | The same | **No, and now it is.** A later window's cause would do, and a delay needed none. A fault and a delay now each need cause in their own window, as "unproven" did |
| `NeverContradicted` | It needed verdicts to come in order | **Not quite, and now it is.** A node could be added to an old window, or named twice |
| `diary` was not changed | It had become so: it never went back for a delayed verdict | It now does, and objects to one that is still delayed at the check. Neither run had one |
| `5_verdicts_stand` | It needed a window's verdicts to come at once | Nearly. A verdict may be called delayed again until the next window opens, which is the lag that `5_verifiers_never_go_back` allows. It can never differ |
| `3_every_window_is_judged` | It let "unproven" pass | Stricter. It no longer sees a node named twice, but `5_verdicts_stand` does |
| `histories`, and the ledger's invariants | They compared whole pages of verdicts | Yes. Each verdict and the count are final, and escrow must still add up exactly |
| `make_ups` | It pinned "unproven", which broke the third promise | Yes. The window's length and the absence of repair are pinned as before, and five cases are new |
| A file that was saved as its gateway died | Yes. A bucket has a row among the versions now, so the old index could not be made | Yes. The test still waits until the receipt could not be recorded |
| Two stalling nodes; `inspections` | No. They gained three stallers, and demands | Yes, the old cases are as they were |
| Nodes that serve only verifiers | Yes. Another verifier may rightly still hold the first file's segment | Yes. It stops at a verifier's finding, and `demands` holds the fault that follows |

## The checks before

On **5ada976**, on 63 VMs, nothing failed: the 200 storms on one core in both builds, 96 with new seeds, 8 on `rig` (rebuilt within 109 s), 10,000 simulations, and five planted bugs, each caught by its own checker.
Thirteen power cuts lost none of 18,383 files, while a gateway built without the sync of a part lost 35 of 83 unfinished uploads. Cheaters failed 1,050 of 1,050 windows when short of one replica, 2,098 of 2,100 with the hole scattered, and
10,424 of 10,500 (99.09 to 99.43%) when resealing ahead of the sweep. In the control, with a seal that is too quick, they failed 0 of 540. Of five changed tests one was looser, and 9dc6d5d mended it.

### The check before

On d45540d, 150 storms, 8 on `rig` and 10,000 simulations passed, all with new seeds. One on `rig` took 142 s to converge. Eighteen power cuts lost none of 13,096 files, with no late opening and no repair,
while a build from before segments were read in pieces had 567 late openings and 51 repairs under the same cuts. Of the tests whose authors had changed them, only `5_receipts_stand` was looser, and
[of necessity](chaos.md#wrong-guesses): it does not ask that a replica's new number came from a real repair.

### 0d18ffd fails the stated time

That commit had repair pause while the machine was crowded. Six of seven storms on `rig` then took 139 to over 240 s to rebuild a node, where 110 to 182 s were allowed, though 52 on `small` passed.
A whole network under load on 8 cores nearly always counted as crowded. It was reverted, and the test was not changed.
