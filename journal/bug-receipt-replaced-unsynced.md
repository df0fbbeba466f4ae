# A kept receipt was replaced without a sync

**Who found it.** An independent review of f3a18aa found it by reading.

**How it showed.** By reading. Each `put` and `get` renamed a new copy over the kept receipt, and synced only when the whole command ended. A power cut between the two could leave an empty file in place of the only receipt.

**Cause.** One sync for thousands of receipts is right for new ones, and was used for replacements too.

**Fix.** A receipt that is kept already is not written again. One that differs, as a sealed one does, is synced before it takes the old one's place.

**Test.** `own_receipts::a_kept_receipt_is_not_written_again`, and `a_kept_receipt_is_replaced_only_by_one_that_has_been_synced`, which makes every sync fail and finds the old receipt in place. No test cuts the power.

**Cost.** One sync for each receipt that `put --wait-sealed` replaces.
