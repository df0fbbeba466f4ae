# The check after the last fixes

An independent check of **5ada976**, by someone who wrote neither the system nor its tests, on 63 VMs. Each seed was run once on each build.
Nothing failed, and the controls that were meant to fail did. Since then `crates/` has gained only ad64238, which gives the 32 MiB seal an eleventh round, and 710ca7f, which shortens a report's rows. Neither was run.

| `cargo xtask …`, in release unless it says otherwise | where | runs | failed |
|---|---|---|---|
| `chaos --seed S --runs 4 --jobs 4`, seeds 1 to 200, in the dev build that [used to fail](chaos.md#starved-verifiers) | four at a time on 4 cores | 200 | 0 |
| the same in release | the same | 200 | 0 |
| `chaos --seed 7001 --runs 56` | two at a time on 4 cores | 56 | 0 |
| `chaos --seed 7057 --runs 40 --gateways 2 --resend` | the same | 40 | 0 |
| `chaos --profile rig --windows 8 --seed 7201 --runs 8` | one on 8 cores | 8 | 0 |
| `sim --from 200000 --runs 10000`: 215,584 virtual seconds | 8 cores | 10,000 | 0 |
| `cheat`: `short`, `resealing` and `control` | 8 cores each | 3 | 0 |
| `diary`, with 13 power cuts | 15 VMs | 1 | 0 |

Each of the five bugs of `plant` was caught by its own checker and no other. They were applied by hand, so that their storms could run side by side; the command itself was not run.
**Not run:** fuzzing, `flood`, `storm`, the test suite, any storm on PostgreSQL or with decoders, and anything on `production`.

## The storms

| | one core, dev | one core, release | new seeds | two gateways | `rig` |
|---|---|---|---|---|---|
| harms | 9,181 | 9,181 | 2,597 | 2,116 | 168 |
| writes saved | 80,952 | 85,355 | 33,865 | 24,153 | 3,754 |
| writes refused | 107,629 | 107,766 | 26,367 | 27,383 | 3,420 |
| writes unanswered | 45,763 | 45,443 | 12,374 | 6,313 | 2,958 |
| bodies and listed names compared | 582,931 | 605,785 | 214,758 | 142,682 | 73,206 |
| receipts verified | 178,241 | 187,132 | 73,037 | 47,135 | 8,131 |
| verdicts that had to fail | 599 | 607 | 212 | 152 | 35 |
| verdicts that had to pass | 16,640 | 16,504 | 4,541 | 3,009 | 861 |
| longest to mark a loss | 16 s | 12 s | 4.8 s | 4.9 s | 1.8 s |
| longest to rebuild a node | 43 s | 42 s | 26 s | 34 s | 109 s |
| longest to converge | 24 s | 41 s | 12 s | 23 s | **100 s** |

Only `rig` is held to the stated times. On one core, marking took longer than `small`'s window and grace, which are 9 s when no slot is repeated. Convergence has no stated time, and is given four minutes.
Seed 7208's node was rebuilt in a quarter of a second, so it had nothing to lose: seven runs timed a repair, and not eight.

## Cheaters

| | windows failed | at 95% | in the control |
|---|---|---|---|
| short of one replica | 1,050 of 1,050 | 99.65 to 100% | |
| short of as much, scattered | 2,098 of 2,100 | 99.66 to 99.99% | |
| reseals ahead of the sweep | 10,424 of 10,500 | **99.09 to 99.43%** | |
| three with one plain copy | 1,008 of 1,008 | 99.63 to 100% | 0 of 180 |
| three with one sealed copy: the two without it | 1,008 of 1,008 | 99.63 to 100% | 0 of 180 |
| keeps hints | 1,008 of 1,008 | 99.63 to 100% | 0 of 180 |
| honest and shipped nodes, and those who keep that copy | 0 of 2,856 | | 0 of 285 |

No slot was void or made up, so these figures say nothing of cheating while verifiers stall. [cheaters.md](cheaters.md) says what is real in them.

## Power loss

The machines of [power-loss.md](power-loss.md), with `diary FILE keep --uploads 3000 --reads 3000 --seconds 400`, which now also begins four multipart uploads a second and leaves half of them unfinished.
The cuts took one node, one verifier, the gateway, all nodes, all verifiers, and twice every role at once. For the last seven, the nodes' disks were capped at 100 operations and 4 MiB a second; those cut
the gateway and the verifiers again some 5 s into their recovery, and kept all nodes off for 25 s.

| | |
|---|---|
| acknowledged files that did not read back, or whose receipt changed | 0 of 17,683 |
| completed multipart uploads that did not read back | 0 of 700 |
| unfinished uploads whose acknowledged parts could not be completed and read | 0 of 808 |
| refused uploads that exist; unanswered ones that are neither whole nor absent | 0 of 148; 0 of 2,524 |
| copies of segments that were not served, or had been repaired | 0 of 1,083 |
| verdicts heard that changed at any verifier | 0 of 2,448 |
| faulty verdicts; openings that nodes owned up to missing; panics | 8 of 189; 6; 0 |

**The control:** a gateway built without the sync of a part's file, and cut once, had lost the parts of 35 of 83 unfinished uploads. It refused to complete them.

## What this check added to the checkers

Seeds 1 to 200 draw the same 9,181 harms as before. Records of earlier builds no longer load.

- `5_verdicts_stand` sees a window that vanishes from one verifier.
- `5_unharmed_keeps_running` objects to a death by a signal, and to any panic in a log. The one exception is the consensus library's on a verifier whose disk was harmed, since that is how it reports a failed write.
- `--gateways N` sends each request to any of several gateways on one SQLite catalogue. They are harmed singly and lose the catalogue together. Its disk is never slow or full.
- `--resend` sends each plain overwrite twice. The two have the same bytes, so a refused second one that was saved after all would not show.

## Tests that their own authors changed

| change | was the old one wrong? | as strict? |
|---|---|---|
| A receipt may be an earlier write's (b3690ff) | Yes: it put equal bytes down to the later write | **Not at first.** A refused twin that landed in the same sector passed. 9dc6d5d asks for the same version too, which leaves only the case where the earlier write's receipt was never seen |
| `NoSecondChance` tells a reseal from a late reply (ba2ec79) | Yes. Put back, it fails seed 4828 for an excused answer to an empty challenge | Yes: every other answer of that cheater is a reseal. Its three planted bugs fail 33, 2 and 1 of 100 seeds |
| The short cheater drops a replica that it held when it turned (5c0bae8) | Yes: it could drop an append that was never saved | Yes. No assertion changed, and a wrong choice can only fail the test |
| A node's room, and the chosen verifiers' head start (ef375cd) | They follow a change of design, and are not fault tests | Both still pin exact bounds. A chosen verifier that hangs can now delay a long append by up to eight head starts |
| `diary check` [objected to receipts after a catalogue was rebuilt](operators.md), and was left alone | It does not apply there: [new certificates are allowed](../docs/files.md#receipts), and `5_receipts_stand` holds them | Unchanged, and right for power cuts |

The last three were read, and not tried against planted bugs.

## What no storm's checker covers

| promised | held only by |
|---|---|
| Witnesses give the same guarantee as readers | **`storm` and single tests.** They need 16 openings in a slot and a long calm, which by arithmetic these runs seldom or never give, and the simulation has none |
| An unproven node is unpaid and not faulty; voids give a cheater no second chance | The ledger's tests, the model and the simulation, where 2 of 10,000 runs reached an unproven verdict |
| Each replica in a receipt passed its first challenge; replayed proofs fail; 99% for a partial shortfall | `cheating_nodes`, `cheat` and the simulation. Nobody lies in a storm |
| Each of the three replicas can be read, after repair; a second attempt at a repair seats one node | `diary check` and single tests. A storm believes the ledger's count, and reads through the gateway |
| A refusal is not charged, and a resent file is charged as a copy; fees, escrow, pay and collateral add up | The ledger's tests and single tests |
| PostgreSQL may fail; a second catalogue waits for the lease; decoders may hang or die | `gateways` and `decoders` |
| Earlier versions stay; conditions on writes; two writers to one key | Single tests at most |
| Renewal, the end of a term, a change of committee, a node that leaves | Single tests |
| Folders are synced; torn blocks | **Nothing.** These cuts cannot show either |
| A sixth of the nodes in the stated time; 800 TB in a day | `flood`; and a model. A storm times the loss of one node of eight |

A checker with no cases passes, so read the counts. None was zero in any column above.

## The check before

On d45540d, 150 storms, 8 on `rig` and 10,000 simulations passed, all with new seeds. One on `rig` took 142 s to converge. Eighteen power cuts lost none of 13,096 files, with no late opening and no repair,
while a build from before segments were read in pieces had 567 late openings and 51 repairs under the same cuts. Of the tests whose authors had changed them, only `5_receipts_stand` was looser, and
[of necessity](chaos.md#wrong-guesses): it does not ask that a replica's new number came from a real repair.

### 0d18ffd fails the stated time

That commit had repair pause while the machine was crowded. Six of seven storms on `rig` then took 139 to over 240 s to rebuild a node, where 110 to 182 s were allowed, though 52 on `small` passed.
A whole network under load on 8 cores nearly always counted as crowded. It was reverted, and the test was not changed.
