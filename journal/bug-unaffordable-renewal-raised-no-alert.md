# A file that the gateway could not pay for raised no alert

**Found by** an independent tester, a model.

**How it showed.** A gateway had no credit on the ledger, and a funded lab's file ended. `FilesAreNotRenewed` was never raised.

**The cause.** Its metric counted only the files whose grace period the gateway had bought.

**The fix.** A file counts before that is tried, and again in each window until it succeeds.

**Tested by** `a_file_counts_as_not_renewed_although_its_grace_period_cannot_be_bought`, in `objects`.

**The cost.** None.
