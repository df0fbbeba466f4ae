# A file that was put back after `rm` was no longer watched

**Who found it.** An independent tester, with no fault.

**How it showed.** A lab removed a file by mistake and brought it back with a copy of its old version, as the guide says. `audit` passed, but kept no receipt for the new version.
When someone else later deleted the file, `audit` and `get` exited 0 and said nothing, in five runs of five.

**Cause.** `audit` and `renew` [keep the receipt of a later version with the same bytes](bug-own-receipt-ran-out.md), but did not if the lab had deleted its own. The record of that deletion then covered every later version.

**Fix.** They keep it in that case too. The record of a deletion covers only the version that it names.

**Test.** `own_receipts::a_file_that_is_put_back_after_rm_is_watched_again`, which fails without the fix.

**Cost.** If the file is then deleted with another tool, `audit` fails until the lab runs it with `--accept-deletions`, as for any file of its own.
