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

**What remains.** The treasury can still close a lane whose only honest node has been away for a window.
`a_lane_keeps_what_its_only_honest_node_has_opened_however_long_that_is_away` is expected to fail.

We looked for a rule that does better, and found none. While that node is away, nobody who is honest and in reach knows of the batch, so the ledger sees just what it would if the node were dead and the other two honest. Waiting for ever would then stop the owner's uploads for good.
Taking its certificate after the close would change the root of a segment that others have sealed. The node does keep the batch, since it deletes at once only what it never opened.
