# Verifiers forked while most nodes were away

**Found by** an independent tester, a model. The verifiers, the gateway and three of eight nodes came back from snapshots, and the other five nodes a minute later.
Meanwhile an overwritten file read as its old version, a saved one gave 404, and a new write was acknowledged on a fork.

**The cause.** One node's reply let a verifier start, even if that node had been rolled back with it.

**The fix.** A starting verifier asks every node that it knows, and waits for two thirds of them, unless f+1 verifiers are answering already.
A mark that is ahead of it no longer ends the wait, since a node that has yet to reply may hold a later one. Operators strike nodes that are gone for good from `nodes.json`, which the verifier no longer rewrites while it waits.
We rejected a timeout, which only postpones the fork, and waiting for every node, which lets one dead node hold the network down.

**The tests** are `verifiers_that_are_rolled_back_with_a_minority_of_nodes_wait_for_the_others` and `verifiers_start_without_the_nodes_that_their_operators_say_are_gone`.

**The cost.** After an outage of the verifiers, the network stays down while over a third of its nodes are, until the operators step in. Any start takes 3 s longer if a node is silent.

**What remains.** If two thirds of the nodes are rolled back too, and the other witnesses are away, the verifiers still fork.
