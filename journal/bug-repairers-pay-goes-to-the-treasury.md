# An honest repairer's pay goes to the treasury

**Who found it.** An independent tester, a model. It was seen once on real processes.

**How it showed.** Verifiers had a backlog of repairs to decode when the sectors ended. The treasury got all that had been withheld for those repairs, although no repairer had failed a window.

**The cause.** `vacate` settles a decode that is still to come as if it had failed, whatever the reason that the replica leaves its seat.

**The fix.** Under rules 11 a sector is kept after its term until its repairs have been decoded, as it already was for the check of a seal. That ends if the repair falls due, or after `redeem_windows`.
Paying without the decode was rejected, since it would reward a fake repair of a sector that is about to end.

At first such a sector still looked alive to its owner. A rebuild could have found a deleted file in it, after its tombstone had ended. And an independent tester, a model, saw that its files would stay listed although they could not be renewed.
Verifiers now tell everyone but nodes that it is gone. `a_sector_that_is_kept_after_its_term_is_not_listed_for_a_rebuild` shows the ledger's part of that.

A repair that was itself replaced before its decode lost its pay in the same way. That pay now waits with the suspended collateral, and goes to the node if it redeems the copy.

**The tests.** `an_honest_repairer_is_paid_although_the_sector_ends_before_its_decode` and `a_repairer_that_is_replaced_before_its_decode_is_paid_if_it_redeems_its_copy`.

**The cost.** All three nodes keep and prove the sector meanwhile, unpaid. If the verifiers' backlog outlasts the term by `redeem_windows`, two weeks on `production`, the treasury still gets the pay.
