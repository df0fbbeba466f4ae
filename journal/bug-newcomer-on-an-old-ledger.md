# A newer verifier could not join a ledger of release 0.1

**Found by** an independent tester, a model. The guide says to upgrade only when all verifiers are level, so a dead one is replaced first, on a machine that gets the current package. That newcomer exited at every start.

**The cause.** A verifier learned its network's release from its watermark, and a newcomer has none. It fetched a checkpoint of release 0.1, and could not read it.

**The fix.** With no watermark, the checkpoint decides. The newcomer then follows the old ledger as any upgraded verifier does, and gets its share at the handover. We rejected asking the peers for their release, which a network halfway through an upgrade does not agree on.

**The test** is `a_newcomer_that_has_fetched_a_checkpoint_of_the_previous_release_follows_that_ledger`. The fetch and the handover need release 0.1's binary, and were run once with it.

**The cost.** As any upgraded verifier, the newcomer answers nothing until 2f+1 have been upgraded.
