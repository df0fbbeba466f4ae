# Verifiers forked while most nodes were away

**Found by** an independent tester, a model. The verifiers, the gateway and three of eight nodes came back from snapshots, and the other five nodes a minute later.
Meanwhile an overwritten file read as its old version, a saved one gave 404, and a new write was acknowledged on a fork.

**The cause.** One node's reply let a verifier start, even if that node had been rolled back with it.

**The fix.** A starting verifier asks every node that it knows, and waits for two thirds of them, unless f+1 verifiers are answering already.
A mark that is ahead of it no longer ends the wait, since a node that has yet to reply may hold a later one. Operators strike nodes that are gone for good from `nodes.json`, which the verifier no longer rewrites while it waits.
We rejected a timeout, which only postpones the fork, and waiting for every node, which lets one dead node hold the network down.

**The tests** are `verifiers_that_are_rolled_back_with_a_minority_of_nodes_wait_for_the_others` and `verifiers_start_without_the_nodes_that_their_operators_say_are_gone`.

**The cost.** After an outage of the verifiers, the network stays down while over a third of its nodes are, until the operators step in. Any start takes 3 s longer if a node is silent.

## Nodes that were long dead

Another tester, also a model, showed that this cost too much. Three of eight nodes had died and been repaired, and a restart of three verifiers then kept the network down.

**This was open** until verifiers learnt to [tell a restart from a restore](restart-or-restore.md). We had each verifier note the nodes that had been silent for a window, and leave them out of the count. A third tester then took the snapshots while five of eight nodes were down, and the verifiers forked, since the note was rolled back too.
A fork is worse than a halt that operators can end, so we undid that.

Nothing that a verifier stores can excuse a node, since the node may have come back after the snapshot. Nor can the word of one verifier that never stopped, which may have been cut off since then.
So the wait stays, and `status` now says how many more nodes each verifier needs, and names the silent ones. The test is `status_names_the_nodes_that_starting_verifiers_wait_for`.

## Nodes with empty disks

A tester, again a model, rolled back three of eight nodes with the verifiers, and started three more with empty disks. Those made up the two thirds, and the verifiers forked.

A node that replies with no mark is now left out of the count, unless the verifier has never served and so has given none out. We rejected counting it as silent, since the way back from a fork deletes every mark.
The test is `nodes_with_empty_disks_do_not_vouch_for_verifiers_that_were_rolled_back`. The cost is that the dead nodes weigh more after many disks were lost.

## What remains

Take any set of nodes that is out of reach when the verifiers start.

| run | what happened | what is promised |
|---|---|---|
| 1 | Everything stopped at time T, and those nodes stayed dead | The verifiers resume |
| 2 | Everything ran on after T. All but those nodes were then put back to T | The verifiers answer nothing |

Every disk and every message is the same in both, so for each set one promise must go. We resume if the set is at most a third of the nodes that count, and wait otherwise.
`verifiers_that_are_rolled_back_with_most_nodes_wait_for_the_last` is expected to fail. The machine's memory does differ between the runs, unless it has rebooted, so [the wait is now rare](restart-or-restore.md).
