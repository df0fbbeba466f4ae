# A node that stayed up and could not seal forfeited more than a dead one

**How it showed.** In `chaos --seed 9100016` a node whose syncs failed for 15 s lost 51,000 credits.

**The cause.** A replica that was replaced with an unsealed tail forfeited all its collateral at once, unless its node had lately been silent or had given it up. A node whose disk will not sync answers every slot and cannot seal.
We reproduced that at the ledger, and take it to be what happened in that run.

**The fix.** The rule is gone. Such a node pays the repair fee, and gets the rest back if verifiers can decode its sealed segments and read its tail. The rule cost a cheater nothing, since one silent slot or giving the replica up already got it those terms.
It still earns nothing for the tail, and fails every window from the deadline on.

**The test.** `a_node_that_stays_up_and_cannot_seal_pays_no_more_than_one_that_is_down` failed before the fix.

**The cost.** Version 8 of the rules, and a milder penalty than the guides promised: a node that never seals used to forfeit outright, and now gets all but the repair fee back if it hands over its copy.
