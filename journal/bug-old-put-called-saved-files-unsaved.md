# Release 0.1's `put` called saved files unsaved

**Who found it.** An independent tester, a model.

**How it showed.** After the operators had upgraded, a lab's old `put` said of most files that the ledger did not hold them, and kept no receipt. They were saved and charged for.

**The cause.** With lanes, a receipt comes up to a slot before the ledger hears of its batch. Verifiers answered the lab's check from the ledger, and so denied a batch that they had just certified.

**The fix.** A verifier holds a lab's `CustodyOf` or `BatchesOf` until the ledger has every batch of that sector that the verifier had signed a receipt for. Any f+1 verifiers include a signer. Nodes and gateways are answered at once, as before.
Telling labs to upgrade first was rejected, since 40,000 of them cannot be made to.

**The test.** `a_lab_that_asks_at_once_finds_each_receipted_batch_on_the_ledger`.

**The cost.** Such a question about a sector that is being written takes up to a slot longer. If the ledger stalls, the answer comes two seconds after that, and may still lack the batch.
