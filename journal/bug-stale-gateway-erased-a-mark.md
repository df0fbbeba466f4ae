# A stale gateway made `get` forget a deletion

**Who found it.** An independent tester, a model.

**How it showed.** A lab ran `get` through a read-only gateway whose catalogue was from before an `rm`. Afterwards a restore from the receipts had the deleted file, and `audit` at the recovered gateway called it missing.

**The cause.** `get` and `receipts` removed a `.deleted` mark whenever a gateway showed that version.

**The fix.** The mark stays if the gateway says that it is read-only or incomplete.

**The test** is `a_catalogue_that_may_lack_a_deletion_does_not_take_its_mark_away`.

**The cost.** A wrong mark stays until a gateway that is up to date shows the file.
