# `audit` passed while the lab's own receipt read nothing

**Found by** an independent tester, a model.

**How it showed.** The gateway had [moved a file to another copy](bug-receipt-outlived-by-its-duplicate.md), and the one in the lab's receipt had ended. `audit --read` passed, and a restore from the receipts failed. A rescued file did the same once the old disk was gone.

**The cause.** The audit compared the two receipts' bytes, and then looked up only the sectors in the gateway's.

**The fix.** If the lab's receipt for that version names other sectors, those are looked up too, and `--read` reads them. If none of their replicas is proven while the gateway's copy passes, the lab's receipt is replaced, and that audit fails. Replacing it silently was rejected, since the lab's backups still have the dead one.

**The test** is `stranded::an_audit_does_not_pass_while_the_labs_own_receipt_names_a_copy_that_is_gone`.

**The cost.** `--read` reads such a file twice.
