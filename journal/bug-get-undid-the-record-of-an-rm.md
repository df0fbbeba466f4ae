# A `get` that overlapped an `rm` erased the record of the deletion

**Found by** an independent tester, a model, with no fault. Both commands exited 0. A restore from receipts then brought the file back, and `audit` said that the lab had not deleted it.

**The cause.** Accepting a receipt removed every mark beside it, even one that was made after the gateway had shown that receipt. `put` and `receipts` share that code.

**The fix.** If the same version stood when the command began, its marks stay. They are removed only when the command knowingly takes back a version that the lab had deleted or left behind.

**Test.** `a_get_that_overlaps_an_rm_does_not_undo_its_record`.

**The cost.** The mark of an `rm` that never arrived now outlasts a `get`, since it may still arrive. A restore fetches that file as before, with its warning.

**What remains.** A second tester showed the same harm where the lab had no receipt for that version when both began. `rm` then has nothing to mark, and `get` keeps the receipt afterwards. The deletion would have to be recorded by its own version, and not beside a receipt.
