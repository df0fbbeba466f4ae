# Stalled verifiers gave up on a node that was in maintenance

**Found by** an independent tester, a model, who attacked [the fix that stretches a verifier's waits](bug-stalled-verifiers-never-give-up.md). That fix caused it, and no release had it.

**How it showed.** Verifiers ran for 35% of the time while a node was stopped in announced maintenance. In 3 of 3 runs the node lost one or two sound replicas, and paid for their repair. An ordinary read of each window did the same.

**The cause.** A verifier with under half of its time abstains from a slot that has a silent node, so the ledger never learned that the node was away. The verifier went on timing the node as if it were there.

**The fix.** While a verifier's waits are stretched, they stop for each node that sent no proof in its latest slot. `Health::maybe_away` names those nodes.

**The tests** are `a_silent_node_may_be_away_only_while_we_stall` and `a_stalled_verifier_does_not_time_a_node_that_may_be_away`. The tester's script now passes, and so did the three tests of withheld seals with 72% of their cores taken, in one run each.

**The cost.** A node that is silent in its slots too can withhold a seal for as long as verifiers stall, as any node could in release 0.2.0. The write path is untouched.
