# A rebuild could not certify a batch that had a receipt

**Who found it.** The project's own check, in [its scenario `signers`](promise-check.md#the-runs-on-lanes).

**How it showed.** A catalogue was lost just after a receipt. One signer had lost its journal, one holder was down, and no third operator was up. The files gave errors, although two replicas were sound.

**The cause.** Only the gateway and the lab had the certificate when the lab got its answer. Nodes fetched it up to two slots later, never synced it, and did not fetch it at all for a batch that fills its segment.

**The fix.** The gateway sends the certificate to the three nodes with `node/keep-receipt/1`, and answers only when all three have synced it. A node that fails to is treated like one that misses its first challenge, so the batch goes to another lane.
Any copy of a node's disk from after the answer therefore has the certificate too, even a snapshot of the bare device.

| rejected | why |
|---|---|
| Nodes fetch each certificate at once | The lab still has its receipt first |
| Wait for one or two nodes | The third may be the one that survives |
| Verifiers sign for a batch that they did not see challenged | A certificate would no longer show that three replicas passed |
| The catalogue holds files that have no certificate | Receipts, copies and renewals all assume one |

**The tests.** `a_rebuild_serves_a_batch_that_it_can_read_and_cannot_certify`, `a_file_has_no_receipt_until_all_three_nodes_keep_its_certificate` and `the_evidence_of_a_receipt_outlasts_a_power_cut_right_after_it`.

**The cost.** Every receipt takes one more round trip to its slowest node, and waits there for a signature's check and three syncs in a row. Nodes no longer ask the verifiers for those certificates.

**What remains.** A node of release 0.2.0 does not know the call, and is not waited for. Nor are the nodes of a batch that a gateway finds saved after a crash. Both fetch the certificate as before.

## A region's only node that never keeps certificates

An independent tester, a model, found that a gateway did not avoid such a node. Each batch was kept and paid for three times or more, and waited for a seal.

**The cause.** Only probes could make a gateway [name a node to leave out](bug-lone-node-stops-all-uploads.md), and this node answered them. So did one that declined every batch.

**The fix.** A node is also named once it has spoilt three lanes in a row, over at least three proof deadlines (10 s at least). Being late to mask a batch, or declining it as busy or out of pads, does not count. Staying too busy to keep its certificate does.
It is left out for four times as long as it has failed, up to two windows, and one saved batch clears it.
Meanwhile a batch that some lane may have kept is not sent to that node again.

**The tests** are `a_region_s_only_node_that_fails_every_batch_is_left_out_for_a_while` and `a_batch_is_paid_for_once_if_every_lane_has_a_node_that_keeps_no_certificate`.

**The cost.** Sectors that are drawn meanwhile have two regions, even if the node has recovered. Batches are still paid for repeatedly until it is named.
