# The treasury's close of a stranded lane dropped a receipt

**Who found it.** The project's own check. It was [first recorded as a limit](stranded-lanes.md#what-remains).

**How it showed.** More than f verifiers lost their journals, and two of a lane's nodes listed less than they had signed for. `treasury close-lane` then dropped batches that the honest third node held, and that had receipts.

**The cause.** A node's list carried no evidence, so the ledger could not tell one honest node from one that invents a batch.

**The fix.** A node writes down each lock certificate before it opens, and syncs it [with the receipt](bug-certificate-was-not-on-the-nodes.md). It sends the highest with its list, and the ledger keeps every batch that this covers.
The lane then closes without the treasury, which must now also wait for the third list or for a window.

We had thought that a node would need the others' commitments, and one more sync before it opens. It needs neither. A certificate signs the chain of headers apart from the commitments, and nothing is acknowledged before the later sync.
The receipt's own certificate was rejected as evidence, since earlier batches of its lane may have none.

**The tests.** `a_lane_keeps_what_one_honest_node_has_opened_whatever_the_others_list`, `one_node_gets_no_batch_kept_that_its_certificate_does_not_cover` and `the_evidence_of_a_receipt_outlasts_a_power_cut_right_after_it`.

**The cost.** It takes rules 11, and one more small file for each masked batch.

## While the honest node is away

The treasury could still close a lane whose only honest node had been away for a window. We had argued that nobody who is honest and in reach then knows of the batch. That overlooked the gateway.

Under rules 12 the gateway lists its batches up to the last that has a receipt, and shows that receipt. The lane then does not close without them.

| evidence | why, or why not |
|---|---|
| A lock certificate | It covers the whole chain, but the gateway sees one only when it relays |
| The three nodes' signatures on their commitments | They cover the chain too, but a lying node can send its own to the verifiers and not to the gateway |
| A receipt for every batch | Lying nodes can leave one batch without a receipt, and open the next |
| **The last receipt, and the owner's word for the batches before it** | Chosen. A lying owner could get nodes faulted for an invented batch. So its word counts only in the treasury's close, and never against a lock certificate or all three nodes |

**What remains.** The gateway keeps that list in memory. If it too restarts before the verifiers are back, the close can still drop the batch. Its catalogue has the receipts, but not the batches between them.
Taking the node's certificate after the close would change the root of a segment that others have sealed. The node does keep the batch, since it deletes at once only what it never opened.

The tests are `a_lane_keeps_what_its_only_honest_node_has_opened_however_long_that_is_away` and `the_treasury_s_close_keeps_a_file_that_only_its_gateway_and_an_absent_node_know_of`.
