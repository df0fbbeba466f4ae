# A lane closed without a receipt's batch when its witnesses were late

**Who found it.** The project's own test of rollbacks. It was [first recorded as a limit](voting-in-lanes.md#what-remains).

**How it showed.** All verifiers were put back to a moment before a receipt, while the gateway and the lane's three nodes were away. The verifiers started on the other nodes' word, and closed the lane without the batch.

**The cause.** The last moment has only four witnesses, so no share of all nodes is sure to include one. And only the gateway's marks were sure to cover the receipt.

**The fix.** The gateway passes its marks to the three nodes [with the certificate](bug-certificate-was-not-on-the-nodes.md), and they sync them before it answers.
After any start, a verifier gives no tip in a lane that was unclosed until it has asked that lane's nodes, and one has answered. A node that shows a rollback stops the verifiers, as any witness does.

| rejected | why |
|---|---|
| Withhold tips only if no peers were answering at the start | A rolling restart would end the doubt unchecked |
| Wait for two or three nodes | A lane with one surviving replica could be neither repaired nor rebuilt from |
| Nodes rely on their own marks | Those precede the verifiers' last write, and a relayed batch gives a node none |

**The tests.** `a_lane_keeps_its_receipt_though_only_its_own_nodes_could_show_the_rollback` and `such_a_lane_closes_once_its_nodes_are_evicted`.

**The cost.** If all three nodes of a lane have been away since more than f verifiers started, any handover waits until one returns or all are evicted, and its owner [starts without it](bug-absent-lane-stops-uploads.md).

**What remains.** If every node that answers has lost its marks too, or lies, nothing in reach shows the rollback. `a_lane_keeps_its_receipt_though_the_first_of_its_nodes_to_return_has_lost_its_marks` is expected to fail.
