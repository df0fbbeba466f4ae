# A `get` that overlapped an `rm` erased the record of the deletion

**Found by** an independent tester, a model, with no fault. Both commands exited 0. A restore from receipts then brought the file back, and `audit` said that the lab had not deleted it.

**The cause.** Accepting a receipt removed every mark beside it, even one that was made after the gateway had shown that receipt. `put` and `receipts` share that code.

**The fix.** If the same version stood when the command began, its marks stay. They are removed only when the command knowingly takes back a version that the lab had deleted or left behind.

**Test.** `a_get_that_overlaps_an_rm_does_not_undo_its_record`.

**The cost.** The mark of an `rm` that never arrived now outlasts a `get`, since it may still arrive. A restore fetches that file as before, with its warning.

**A second case.** Another tester showed the same harm where the lab had no receipt for that version when both began, so that `rm` had nothing to mark. `rm` now marks the version that the gateway lists, with or without a receipt, and a command leaves a mark that is younger than itself. That costs `rm` a second listing, and an empty file for each deletion. The test is `an_rm_is_recorded_although_the_lab_s_first_receipt_is_still_on_its_way`.
