# A node that stayed up and could not seal forfeited more than a dead one
**Who found it.** An independent review of f3a18aa found it with the project's own chaos test, and an independent check found the honest node that is taken for a withholder.

**How it showed.** In `chaos --seed 9100016` a node whose syncs failed for 15 s lost 51,000 credits.

**The cause.** A replica that was replaced with an unsealed tail forfeited all its collateral at once, unless its node had lately been silent or had given it up. A node whose disk will not sync answers every slot and cannot seal.
We reproduced that at the ledger, and take it to be what happened in that run.

**The fix.** A node that never commits a seal pays the repair fee, and gets the rest back if verifiers can decode its sealed segments and read its tail. It earns nothing for the tail, and fails every window from the deadline on.

Our first fix gave those terms to every unsealed tail, which was more than the honest node needs: it commits only what it has synced. A node that commits a seal which verifiers then find forged, or cannot get although it answers slots, again forfeits all the replica's collateral
when it is replaced. As with any other read, a loss that it admitted beforehand is not held against it, and neither is a failure after which a seal has passed.

**The tests.** `a_node_that_stays_up_and_cannot_seal_pays_no_more_than_one_that_is_down` and `a_node_that_commits_and_then_withholds_or_has_forged_the_seal_cannot_redeem_its_copy` each failed before their fix.
`a_node_that_admits_a_loss_before_its_seal_is_found_missing_can_redeem_its_copy` and `a_seal_that_passes_at_the_second_try_is_not_held_against_a_later_outage` hold the other side.

**The cost.** Version 8 of the rules, and the promise below. An independent check noted that an honest node is taken for a withholder if its disk is unplugged between a seal's first challenge and its fetch, or its uplink is choked,
and it gets no seal through until it is replaced. A read that verifiers cannot get has the same terms.
The ledger has the same history for that node as for a withholder, so this is a known issue. `a_node_whose_disk_is_unplugged_between_a_commit_and_its_check_pays_only_the_fee` shows it, and is expected to fail.

## What remains

We promised that a node which never seals forfeits, and also that an honest node which proves its copies loses at most two days' pay. Take a node whose syncs fail until its replica is replaced, and one that chooses not to seal.
Both answer every slot, serve every read and commit nothing, and either can send any message that the other can. The ledger has the same history for both when it charges them, so it cannot keep both promises. We keep the second, and the first is a known issue.
`a_node_that_never_commits_a_seal_forfeits` shows it, and is expected to fail. The same goes for a node that commits and then misses the first challenge, as one that restarts does.

| idea | why we did not take it |
|---|---|
| Forfeit unless the node reports a failing disk | A cheater reports one too |
| Forfeit, and have honest nodes give the replica up before it is due | A cheater does the same, as the earlier rule allowed. An honest node that is a moment late loses everything, and one that gives up early sheds a replica that it might have sealed |
| Have the node seal its tail after the replacement, to redeem it | This does catch a node that cannot be bothered even then. But any cheater gets its collateral back for one seal, and it needs seals and checks of retired copies, which neither nodes nor the ledger have |

The least that a cheater can pay has not changed, since one silent slot or giving the replica up always got it these terms. It loses the fee and the seat, and earns nothing.
