# Receipts without consensus

[The protocol](../docs/design/lanes.md) says what each role does. This page has the decisions at the ledger, and the state of the work. [Verifiers](voting-in-lanes.md), [nodes](lanes-on-the-node.md) and [the gateway](lanes-at-the-gateway.md) have a page each.

## The problem

Across regions 80 ms apart, release 0.1 took 0.97 s for a small file's receipt, and 1.28 s at the p99. A batch made about 20 one-way trips, because consensus ordered it and then ordered the verdict on its first challenge.
A sector has one owner, so nothing needs that order. Five trips are the least that allow a challenge drawn after the commitments: 0.20 s. The target is a p99 of 0.35 s.

This is how the time divided on 48 machines in four regions:

| where a receipt's time goes | mean, ms | one-way trips between regions |
|---|---|---|
| waiting for the next batch to leave | 52 | |
| three nodes mask it, sync and sign | 98 | 2 |
| the append is ordered | 263 | about 6 |
| the beacon, the first challenge, the full check, and ordering their results | 323 | about 8 |
| the certificate's shares | 41 | 1 |

| option | one-way trips | why not |
|---|---|---|
| one vote for each batch | 3, without a challenge | An owner that forks leaves the tips A, A, B, B, which can hide a receipt for either. The model finds this even if the close waits for all four tips |
| a challenge, and then one round of consensus | 10 | Twice the time, and a failed leader stalls every upload. It is the fallback if lanes prove unsound |
| **two votes for each batch; consensus only opens and closes a segment** | 5, or 8 through the relay | chosen |

Only the last was built.

## Decisions

| choice | why | what it costs |
|---|---|---|
| Trips 3 and 5 are the replies to `Commit` and `CertifyBatch` | Verifiers never dial a gateway, and the relay is the same three calls | A call waits at each verifier for each batch |
| A lane is named by its segment, and one that closes empty ends its sector | Each place is tried once, so a refusal stays final, and nodes' files and `Saved` keep their formats. The alternative was a serial number in all three | A takeover or a handover costs an opening fee for each idle lane |
| A lock certificate signs the heads of four hash chains | The ledger rebuilds them from about 135 bytes a batch, and checks one signature for up to 256 batches and none of the nodes' | |
| The ledger picks the pads | A node that promised them would need another trip, and promises that expire | A node that has lost its pad must freeze the lane |
| The ledger certifies a lane's batch only once it is sealed | A lock certificate does not show that the first challenge was passed. Certifying whatever is kept would give a receipt for a copy that failed it | Masked shares come only from verifiers' journals. If too few signers remain, [the gateway](lanes-at-the-gateway.md) takes a node's certificate or saves the batch again |
| Consensus holds back the last step of a handover until no lane needs its tips | Closing lanes when a newcomer is named would stop uploads for as long as that newcomer stays away. The deciding dealer's log is kept meanwhile | Uploads pause while lanes close and reopen |
| A verifier announces its journal's id, naming the one that it replaces | The ledger then knows which lanes it may have forgotten, and an old announcement cannot be replayed. A replacement counts once a window | A Byzantine verifier can freeze all lanes that often |
| A tip with a false certificate is not counted as an empty one | If an honest verifier ever sent one, counting it could close the lane without a receipt's batch | That verifier is not heard again in that lane |
| Only the unclosed lane's own segment cannot be overdue | If an open lane excused its whole replica, a busy sector would never have to seal | |
| Rent and fees derive from existing prices | `network.json` cannot gain a field. Rent is what the segment would cost, plus the price of scarce pads. A later batch pays a hundredth of `kib_fee` | Neither was tuned on any traffic |
| A renewal pays for an unused lane's segment | It may have receipts already. Rejecting the renewal, as for an append in flight, would reject nearly all of them | |

No rule of the design has proved wrong so far. Release 0.1's ledger has no lanes, so the migration only drops the rounds of the appends that it refuses. Its masked batches passed their challenges, and the ledger still certifies them.

**Wrong guesses.** Renewing the rent moved a segment's `due` without telling its nodes, which the random histories caught. The attack's judge first reported 34 breaches in 400 seeds, all of them its own:
it missed that one `Commit` can lock several batches, and it expected a close despite a lost journal and a liar that the ledger had stopped hearing.

An independent check found two more. A held handover dropped the deciding dealer's log, so a dealer that lied or restarted kept every lane from opening: two of five handovers stopped all uploads in its run.
And a renewal just after a sector's first receipt was rejected as if the term were over.

## A first timing

Release builds across regions, on 32 cores without AVX-512. Each ran three times, alternately, for 30 s after 50 s of settling. One run with lanes was stopped before its read-back.

| | p50 | p99 |
|---|---|---|
| lanes | 0.241, 0.242, 0.241 s | 0.87, 1.00, 0.88 s |
| ordered appends | 0.86 s | 1.29, 1.37, 1.30 s |

## How it is checked

| check | what is real | what it covers |
|---|---|---|
| `ledger/tests/rules/lanes.rs`, and `assert_lane` after every step of the random histories | the ledger | ten ways to freeze, false tips, withheld tips, repair, the end of a term, leases, handovers, journals, hoarding, single pages |
| `sim/tests/model_of_a_lane.rs` | nothing | every order of two levels of forks, among four verifiers, and [stranded lanes](stranded-lanes.md) |
| `cargo xtask sim --lane` | the ledger, `Voter`, signatures and openings | an owner, three nodes and f verifiers that fork, commit to false pages, borrow certificates, ask again and lie in tips, with power cuts around each sync, a lost journal, and a demand, takeover, renewal, lost replica or handover between any two messages |
| `cargo xtask sim` | those, the rounds and the gateway's planner | no honest node faulted, no refused batch kept, and recovery, under the usual storms |

The simulations count shares, and then sign with the whole key. So they do not cover combining shares, some of which are bad.

## What is built

The ledger's rules, the verifiers' votes and journal, the nodes' side, and the gateway's planner with the direct paths and the relay. Ordered appends are deleted. A devnet saves and reads through lanes.

## What has run

All of it ran with the test profile on a busy machine. The two long simulations used an earlier build of this branch.

| run | result |
|---|---|
| the model, with symmetric verifiers merged | It holds over 2.5 million states with restarts, a lost journal and a replacement, 4.0 million with deadlines, and 0.6 million with a silent liar. Each of 15 broken variants fails |
| `sim --lane`, seeds 0 to 10,999 | None broken. Of the last 10,000, 4,636 had verifiers on two forks, 2,567 lost a journal, and 58 made a receipt after the close |
| `sim`, seeds 1,000 to 1,599 | None broken. 138 kept a batch twice, and 134 kept one without a receipt |
| `sim --flapping`, seeds 2,000 to 2,199 | None broken. A first try was cut off at 75 s with no result, and so were `--gang` and `--outages` |
| the planted bugs with `Options: --lane`, but for `false-pages`, 100 seeds each | All 11 caught. They were switched on one at a time in a single build, not through `cargo xtask plant`. Three were caught by only 1 to 3 seeds (too few tips, a lost journal, a share after a tip), so their patches now ask for 1,000 |
| on real processes: the five tests of `upgrades`, the one of `receipts`, and `a_verifier_is_replaced_and_the_network_keeps_its_key` | Passed once, before the catalogue gained its table of duplicates. So the networks and receipts of release 0.1 open |
| the tests of `ledger`, `protocol`, `sim`, `storesim` and `xtask`, a few commits before this one | 374 of 375 passed. The other found that two planted bugs no longer applied. They were planted again, and have not been run |

These ran while lanes were being finished, on a machine that was busier still.

| run | result |
|---|---|
| `sim`, seeds 100,000 to 105,999: 3,750 plain, and 750 each with `--gang`, `--outages` and `--flapping` | None broken. The first 2,800 ran before stranded lanes were built, and all before the planner was changed for speed |
| `sim --lane`, seeds 200,000 to 202,999 | None broken. Each of five interruptions came at each of five points of a batch in 12 or more runs |
| the 33 bugs in `tools/sim/bugs`, switched on one at a time in a single build | 31 caught within their patches' seeds. The other two are below |
| `chaos --windows 10`, seeds 9018 to 9020, and `journals-lost` with no storm | No checker objected. But 9019 first ended before its disaster, when `put` called a new receipt unproved with no replica faulty. By reading, the ledger had caught up between two of its questions. `put` now looks twice, and the seed then passed, on a build with other changes too |

## What remains

[Stranded lanes](stranded-lanes.md#what-remains) and each role's page list their own gaps.

1. **The simulation missed two planted bugs,** which [it now catches](bug-planted-bugs-missed.md). `NoSecondChance-debt` survived 1,450 seeds, where 3 of 300 once caught it. Five tests in `make_ups` do catch it.
   `HonestNeverFaulted-no-roll-call` survived 500 seeds and the rounds' tests of outages. We guessed that the judge's own check of roll calls masks it, but it survived 400 seeds with that removed too. We did not check whether release 0.1 catches either.
2. **Lanes waste sectors on starved machines.** One chaos test timed out in `put` while its windows took three times their length. It opened about 250 sectors for 422 writes, mostly after a node did not mask a batch.
   The planner's test `nodes_that_are_busy_for_a_while_cost_few_new_sectors` shows one cause: 30 s of declined first batches took 936 sectors, against 7. A node whose seals are in danger declines batches but still reports free pads, and the gateway tries an avoided node again at once if it has no other.
3. The whole-network simulation has had 6,000 of the 10,000 new seeds that were planned, and has no handover. No simulation strands a lane. Chaos has had three new seeds, and its planted bugs have not run on lanes.
4. Interruptions at each trip, and power cuts around each sync, are only simulated. The new actions have fuzz cases, which have not been run.
