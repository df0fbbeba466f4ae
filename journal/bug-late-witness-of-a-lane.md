# A lane can close without a receipt's batch when its witnesses are late

This bug is open. **It was found by** the project's own test of rollbacks, and [first recorded as a limit](voting-in-lanes.md#what-remains).

**How it shows.** All verifiers are put back to a moment before a receipt, while the gateway and the lane's three nodes are away. The verifiers start on the other nodes' word, and close the lane without the batch.
`a_lane_keeps_its_receipt_though_only_its_own_nodes_could_show_the_rollback` shows it on processes, and is expected to fail.

**The cause.** The last moment has only four witnesses, so no share of all nodes is sure to include one.

**A fix that has not been built.** After a start on the witnesses' word, a verifier gives no tip in a lane that was unclosed until it has heard that lane's own nodes, or its operator says that they are gone.
A node's mark must then cover the receipt too. Today the reply to `Open` does not wait for the lock certificate's sync, so only the gateway is sure to witness that write. The cost is that an owner's takeover waits for those nodes.
