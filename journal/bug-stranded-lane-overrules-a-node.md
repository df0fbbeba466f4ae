# The treasury's close of a stranded lane can drop a receipt

This bug is open. **It was found by** the project's own check, and [first recorded as a limit](stranded-lanes.md#what-remains).

**How it shows.** More than f verifiers lose their journals, and two of a lane's nodes list less than they signed for. `treasury close-lane` then drops batches that the honest third node holds, and that may have receipts.
`the_treasury_keeps_what_one_honest_node_has_opened` shows it on the real ledger, and is expected to fail.

**The cause.** A node's list carries no evidence, so the ledger cannot tell one honest node from one that invents a batch.

**A fix that has not been built.** A node syncs each lock certificate and the three commitments before it opens, and shows them with its list. The ledger then takes those batches from one node, as it does from one verifier's tip.
That changes the ledger's rules and a node's files, and adds a sync to every receipt.
