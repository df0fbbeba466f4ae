# A bad block under a node's marks held up every receipt

**Who found it.** An independent tester, a model, by reading [the change that caused it](bug-certificate-was-not-on-the-nodes.md). No release had it.

**How it showed.** The node failed every call to keep a certificate, so each of its batches was sent again and paid for again.

**The cause.** Receipts now wait for `log-mark.json`, which was only ever written in place.

**The fix.** If that write fails, the file is replaced.

**The test.** `a_bad_block_under_a_node_s_marks_holds_up_no_receipt`.

**The cost.** None.
