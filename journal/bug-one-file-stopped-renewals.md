# One file or sector stopped other files' renewals

**Found by** an independent tester, a model, from reading. The tests below then showed it.

**How it showed.** If a file's sector had ended, and a lane that might have its duplicate could not be read, the job that renews chose that file again and again. It never finished its pass, so no tenant's later renewals began. And if the ledger refused to renew one sector, none of the 1,024 files in that entry was charged for, and none behind them was reached.

**The cause.** `keep_files` had one outcome for a whole page, and its callers always asked for the earliest files that were due, trusting each page to leave that set.

**The fix.** It gives an outcome for each file, in `objects/src/retention/sectors.rs`. Those that were kept are charged for, and every pass goes on from where its last page ended. The job still ends with an error if any file was left, and tries it again in the next window. A file that moves to another copy is kept in the same call. Before, it could be marked as having its grace period when none had been bought.

Marking a bad file in the catalogue was rejected, since that is one more state which some job must remember to visit.

The first version also went on past a file that its tenant could not afford, and then said that nothing was due, so that file got no grace period in that window. A second tester saw this, and `a_pass_that_left_a_file_for_its_price_says_so_at_its_end` holds it.

**The tests** are in `objects/tests/store/renewals.rs`: `a_sector_that_cannot_be_renewed_stops_no_other_files_charge`, `nor_does_it_stop_that_of_another_locked_file` and `an_ended_file_whose_duplicate_cannot_be_read_holds_up_no_renewal`.

**The cost.** A gateway with no credit on the ledger now offers every due sector's renewal in each window, where it gave up after each bucket's first page.
