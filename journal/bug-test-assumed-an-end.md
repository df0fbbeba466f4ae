# A test took a receipt's date for the end of its sector

**Who found it.** The test itself failed, and the record does not say who ran it.

**How it showed.** `put_counts_nothing_as_saved_on_a_true_receipt_whose_term_is_over` failed once. Two windows after the receipt's date, `put` said that it already had the file.

**The cause** was in the test. The file's sector also holds its bucket's settings. Those are saved again from two windows before the sector ends, and if that has not happened one window later, the job `overdue_entries` renews the sector.
So with the test's term of eight windows, a gateway has one window in which to do it. A slow one misses that, and so can a job that sleeps for a window between its runs.

We forced this by freezing the gateway across that window. The receipt ended with window 10, the ledger kept the sector until 12, and `put` gave the same answer as in the failure. That was with the job's wait of three slots, which therefore cures nothing. The logs of the first failure were not kept.

The answer was right. `put` asks the ledger whether the file is still kept, and it was, and could be read. Once the sector had ended, `put` refused the old receipt.

**The fix.** The test now waits until 2f+1 verifiers say that the sector has ended, and then expects the same refusal. The wait of three slots stays, only because it often saves the gateway a needless renewal.

**The cost.** None.
