# After a restore, a node that had moved never told the ledger again

**Who found it.** An independent tester found it in 6f06f79.

**How it showed.** The tester gave three nodes new addresses after a backup, restored the ledger, and left the nodes running, as the guide says. Nine windows later the ledger still had the old addresses.
The honest nodes failed every window, and a sector that was on all three was neither proved nor repaired. A change of a node's room was forgotten in the same way.

**The cause.** The job `offer` asked the ledger once what it knew of the node, and from then on compared the node's address and room with that answer.

**The fix.** The job asks again when the ledger's history changes. A node reads the ledger's time every five slots in any case, and the time says which history it is.

**The test** is `restores::a_running_node_tells_a_restored_ledger_of_its_move_again`.

**The cost.** Each node asks one more question after a restore. For the few slots until its new offer lands, verifiers still call the old address.
