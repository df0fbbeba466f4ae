# Readers stopped asking a departed node once it was a member again

**Who found it.** An independent tester, a model. It came with [offers from nodes that have left](bug-departed-node-was-no-source.md#offers-from-a-node-that-has-left), and is in no release.

**How it showed.** A node that had left came back with the last copies of many sectors. They read at once, and then 75 of 175 reads failed.

**The cause.** Its first accepted offer made it a member, so the directory no longer named it as departed. For its other sectors it was no listed holder either, until verifiers had read each of them, four at a time.

**The fix.** The directory lists such a node both as a member and as departed. A client keeps it in its own directory, and readers go on asking it, at its present address. Release 0.2 takes it for departed, as it did before.

**The tests** are `readers_go_on_asking_a_node_that_had_left_once_it_is_a_member_again` and `a_node_that_has_left_and_is_a_member_again_is_kept`. In the tester's script no read failed after the node's first three seconds.

**The cost, and its fix.** The gateway's rescue went on too, and paid to save about 29 of 150 files again whose sectors the ledger was also repairing. It now passes over the copies of a node that is a member again, and gives any other node a window in which to offer them. Deleting that part of the rescue was rejected, since it is the only help for a node that cannot reach the verifiers. The choice has a unit test, and the tester's script was not run again.
