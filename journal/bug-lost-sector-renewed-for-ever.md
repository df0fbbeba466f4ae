# A lost sector was renewed for as long as a file that was rescued from it

**Found by** an independent tester, a model, before any release had it.

**How it showed.** `status` said for ever that data was lost, although every file passed its audit. The gateway went on paying for the sector, and every later rebuild was incomplete.

**The cause.** The fix that renews every place of a batch also renewed those that the ledger knew to be lost.

**The fix.** A lost place is renewed only for [a file that is itself lost](bug-lost-file-was-charged.md).

**Tested by** `a_lost_sector_is_not_renewed_for_a_file_that_has_a_sound_place`, in `objects`.

**The cost.** A receipt that names the lost place reads nothing after that sector's term, even if a holder returns. `audit` replaces such a receipt.
