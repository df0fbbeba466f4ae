# A node that stayed up and could not seal forfeited more than a dead one
**Who found it.** An independent review of f3a18aa found it with the project's own chaos test, and an independent check found the honest node that is taken for a withholder.

**How it showed.** In `chaos --seed 9100016` a node whose syncs failed for 15 s lost 51,000 credits.

**The cause.** A replica that was replaced with an unsealed tail forfeited all its collateral at once, unless its node had lately been silent or had given it up. A node whose disk will not sync answers every slot and cannot seal.
We reproduced that at the ledger, and take it to be what happened in that run.

**The fix.** A node that never commits a seal pays the repair fee, and gets the rest back if verifiers can decode its sealed segments and read its tail. It earns nothing for the tail, and fails every window from the deadline on.

Our first fix gave those terms to every unsealed tail, which was more than the honest node needs: it commits only what it has synced. A node that commits a seal which verifiers then find forged, or cannot get although it answers slots, again forfeits all the replica's collateral
when it is replaced. (The second case has [changed since](#a-seal-that-verifiers-could-not-get).) As with any other read, a loss that it admitted beforehand is not held against it, and neither is a failure after which a seal has passed.

**The tests.** `a_node_that_stays_up_and_cannot_seal_pays_no_more_than_one_that_is_down` and `a_node_that_commits_and_then_withholds_or_has_forged_the_seal_cannot_redeem_its_copy` each failed before their fix.
`a_node_that_admits_a_loss_before_its_seal_is_found_missing_can_redeem_its_copy` and `a_seal_that_passes_at_the_second_try_is_not_held_against_a_later_outage` hold the other side.

**The cost.** Version 8 of the rules, and the promise [below](#what-remains).

## A seal that verifiers could not get

**How it showed.** An independent check noted that an honest node was taken for a withholder if its disk was unplugged between a seal's first challenge and its fetch, or its uplink was choked, and it got no seal through until it was replaced.
It forfeited all the replica's collateral, while a node that never commits paid only the fee.

**The cause.** The ledger judged at the replacement, when it has the same history for that node as for one that committed a made-up root to stop its clock. They differ only in what they can show later.

**The fix.** The ledger records the roots of a run that verifiers could not get. When the replica is replaced, its node pays the fee and the rest is suspended. To redeem it, the node must hand over those segments sealed, and verifiers decode them against those roots.
A seal's root cannot be known without making the seal, so a node that passes had done the work before it committed. The ledger tells a node how many segments it must show sealed, so that it does not offer its masked pages while the disk with the seal is absent.

| a cheater that | result |
|---|---|
| commits a made-up root, and seals the segment later | forfeits, since no true seal has that root |
| commits a made-up root and then the true one, and withholds both | forfeits, since the first root stands |
| serves the plaintext, or only some of the seals | forfeits |
| waits for the term to end, or gives the replica up just before | forfeits, to the payer |
| is found to have forged a seal | forfeits at once, as before |
| makes the seal, withholds it, and shows it after the replacement | pays the fee |

The last cannot be told from the honest node. It has done all the sealing, earns nothing for the tail, passes no window from the deadline on and loses its seat. It pays what it would have paid for not sealing at all.

**The tests.** `a_node_whose_disk_is_unplugged_between_a_commit_and_its_check_pays_only_the_fee` failed before the fix, and so did `a_node_that_shows_its_seal_only_after_it_was_replaced_pays_only_the_fee` on real processes.
That first test and the withholder's used to have the very same history. In both, verifiers now find a copy sound only if its node has the seals that the ledger asks for.
The cheaters are in `a_node_that_commits_a_made_up_root_cannot_redeem_its_copy_by_sealing_it_later`, `every_seal_that_verifiers_could_not_get_must_be_shown`, `neither_the_end_of_its_term_nor_giving_up_excuses_a_seal_that_was_never_shown`
and `a_node_that_serves_its_tail_but_never_shows_the_seal_that_it_committed_forfeits`. On the node there is `a_masked_tail_is_not_offered_for_redemption_in_place_of_a_seal`.

**The cost.** One more field in a tail, in version 8 of the rules, and version 2 of the question `ledger/redeemable`. A withholder's successor waits up to `redeem_windows` for the forfeit, and a restore from a backup returns it like any other suspended collateral.

**The limits.** The seal must be shown within `redeem_windows`, and before the term ends. The rule for reads has not changed: a node that also fails verifiers' reads of the replica without admitting a loss, or that has stopped serving altogether without [admitting each loss](bug-admitted-losses-taken-for-refusal.md), forfeits at once.
An honest node with a choked uplink cannot be told from one that refuses reads, and showing the bytes later proves nothing, since a refuser has them too. `a_node_whose_uplink_was_too_choked_for_reads_can_redeem_its_copy` shows that, and is expected to fail.

## What remains

We promised that a node which never seals forfeits, and also that an honest node which proves its copies loses at most two days' pay. Take a node whose syncs fail until its replica is replaced, and one that chooses not to seal.
Both answer every slot, serve every read and commit nothing, and either can send any message that the other can. The ledger has the same history for both when it charges them, so it cannot keep both promises. We keep the second, and the first is [a stated limit](checking-the-limits.md).
`a_node_that_never_commits_a_seal_is_unpaid_and_replaced_and_loses_just_the_repair_fee` holds it, and the first promise is withdrawn. The same goes for a node that commits and then misses the first challenge, as one that restarts does.

| idea | why we did not take it |
|---|---|
| Forfeit unless the node reports a failing disk | A cheater reports one too |
| Forfeit, and have honest nodes give the replica up before it is due | A cheater does the same, as the earlier rule allowed. An honest node that is a moment late loses everything, and one that gives up early sheds a replica that it might have sealed |
| Have the node seal its tail after the replacement, to redeem it | This does catch a node that cannot be bothered even then. But any cheater gets its collateral back for one seal, and it needs nodes to seal retired copies, which they do not |

The least that a cheater can pay has not changed, since one silent slot or giving the replica up always got it these terms. It loses the fee and the seat, and earns nothing.
