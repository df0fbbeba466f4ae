# The relay cannot begin a new lane

This bug is open.

**Who found it.** The project's own check of its promises. An independent tester, a model, found the cause.

**How it showed.** While nodes could not call the verifiers, the gateway's relay saved uploads only until the open lanes were full.

**The cause.** A node learns of a lane only by asking the ledger.

**What a fix needs.** A call with which the owner brings the node a lane's terms, certified by the verifiers. The node must also be able to commit that lane's seal by way of the relay, or it would take on a seal that it cannot deliver. No fix has been tried.

**The test.** `a_node_that_cannot_ask_the_ledger_takes_a_batch_in_a_new_lane` is expected to fail.
