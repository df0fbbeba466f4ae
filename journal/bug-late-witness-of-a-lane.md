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

## A node that had lost its marks

Any reply counted, so a node with no marks or an empty disk could let the lane close without the batch.

The verifier now also asks each node for the lane's certificates, which `KeepReceipt` has synced beside the batches. A certificate names all three commitments, so with the lock certificate it makes an `Advance`. The verifier withholds its tip until the ledger or its own journal has every receipt that was shown.
An empty reply counts only if the node knows that its disk is whole. For that it keeps one number among its certificates: the first sector that it had not been listed for when the disk was new. Otherwise all three nodes must reply.

| rejected | why |
|---|---|
| A file for each lane, with a record for each batch | It would add a sync to every receipt, and repeat what the certificates hold. A receipt in five trips would need it, since it has no certificate in time, and could fill the same reply from it |
| Recall a lock certificate that has no receipt | Nobody need ever tip that batch. A verifier that never locked it would wait for ever |
| Put the recalled batch in the tip | The journal would need a new kind of record, or a restart would forget it. The ledger remembers an advance |
| Always wait for all three nodes | After a power cut, every dead node would hold up lanes |

The tests are `a_lane_keeps_its_receipt_though_the_first_of_its_nodes_to_return_has_lost_its_marks`, `nor_does_a_lane_close_on_the_word_of_a_node_that_has_lost_its_disk` and `an_unused_lane_closes_after_a_reboot_although_one_of_its_nodes_stays_away`.

**The cost.** A node cannot speak alone for the sectors that it had at its upgrade, nor while it has a batch in quarantine. If an earlier batch has no certificate on the node, the verifier cannot make the advance. The lane then waits for a verifier that remembers it, or for marks that strand it.

**What remains.** A node that answers alone is believed if it lies, or if its whole disk was put back to before the batch.
