# An honest node with a choked uplink forfeited its collateral

## The problem

A node's proofs are small, so they get through a link that cannot carry a segment. Verifiers' reads of such a node failed, the ledger took that for a refusal, and all the replica's collateral was forfeited when it was replaced.
The ledger has the same history for a node that refuses reads on purpose. `a_node_whose_uplink_was_too_choked_for_reads_can_redeem_its_copy` showed it, and was expected to fail.

We had argued that [showing the bytes later proves nothing](bug-unsealed-tail-forfeits.md#a-seal-that-verifiers-could-not-get), since a refuser has them too. That is true, but it does not follow that the refuser must forfeit.
It only has to gain nothing, and it could always have had the milder terms by falling silent.

## The fix

Every replica that was not forged gets the same terms: its node pays the repair fee, and the rest is suspended until verifiers have decoded the whole copy.

That alone would not have helped. A choked node is running, so it offers its copy at once, over the same link, and a copy was judged only once. So a copy that does not arrive can now be offered again until its suspension ends.
A repaired replica that does not arrive for its first full decode is treated as given up, and no longer as forged. Its withheld pay still goes to the treasury.

| a node that | result |
|---|---|
| refuses every read, and then redeems every copy | ends poorer than it began: `refusing_every_read_leaves_a_node_poorer_than_it_began` |
| refuses, and never delivers | forfeits when the suspension ends: `a_copy_that_was_withheld_costs_the_fee_and_the_rest_unless_all_of_it_is_delivered` |
| shows verifiers its copy, but keeps a lost segment from the owner | cannot redeem until it serves that segment: `a_copy_cannot_be_redeemed_while_its_node_keeps_a_lost_segment_from_the_owner` |
| is found to have forged a copy or a seal | forfeits at once, as before: `a_copy_that_does_not_come_can_be_offered_again_and_a_forged_one_cannot` |

On real processes there is `a_node_that_served_no_reads_until_it_was_replaced_pays_only_the_fee_once_it_delivers`, which fails with the binary of b1aef5fb.

Whether a node had [admitted a loss](bug-admitted-losses-taken-for-refusal.md) before verifiers found it no longer matters. So the ledger's two records of that are gone, and so is the node's code that raced the verifiers to admit one.

## The cost

A successor waits up to `redeem_windows` for a forfeit that used to come at once. A node can have verifiers try a copy again and again for that long, 16 copies at a time.
If the term ends first and the owner has lost nothing, a refuser pays only the fee, as a silent node does.
