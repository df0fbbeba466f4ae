# Two writers deleted each other's empty batch files

**Who found it.** An independent tester, a model, by reading. It has been shown on the batch store alone, and not on a network.

**How it showed.** When many batches were written at once and the prepared empty files ran out, a write failed with "not found" on a sound disk. The node then ends that lane. No saved byte was at risk, since only files that nobody had taken were deleted.

**The cause.** A writer that found none left took whatever was in the list a moment later for stale, and deleted it. That could be the stock that another writer had just made, and was about to take from.

**The fix.** A writer discards only a file that it cannot open, and keeps back one of those that it makes.

**The test.** `writers_that_run_out_of_blanks_together_each_get_one`.

**The cost.** Writers that run out together leave more empty files than the usual 64, until later batches use them.
