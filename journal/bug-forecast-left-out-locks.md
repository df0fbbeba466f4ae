# The forecast of a lab's credit left out its locked files

**Found by** an independent tester, a model.

**How it showed.** A lab with a large file under a legal hold was told that its credit would keep its files for 28 terms. The hold's renewals used it up, and another file ended after 1.5.

**The cause.** The forecast summed only the ordinary class of dues. A hold sets aside one renewal at a time, and takes each later one from the balance, as does a listed file after its retention's date.

**The fix.** The forecast and the reserve count each such version from the window until which its lock has paid. The warning's sum also includes a hold's debt. Treating all locked versions as renewed for ever, from the existing totals, was rejected: a long retention's credit would hide a hold's drain. A new table of totals would have needed a migration.

The reserve made the opposite mistake too. A lock was refused because the reserve held the price of the very renewal that the lock would set aside. It may now take that part.

The first version refreshed a large tenant's forecast only when it was asked for, and gave that caller the old one. A second tester saw that a lab which looks monthly would get last month's. A job now refreshes it: `the_forecast_for_very_many_locks_is_no_older_than_a_window_although_nobody_asks`.

That was half a term too late for a hold, as the tester's script showed when it was run again. A hold that spends its last renewal sets the next aside at once, ahead of the files that fall due in between. So it now counts from one renewal earlier. Letting those files spend what a hold has set aside was rejected, since a lock's credit is promised to the lock.

**Tested by** `the_renewal_of_a_hold_does_not_bring_the_forecast_forward`, `a_hold_brings_the_forecast_forward_by_one_renewal` and `a_hold_can_take_the_credit_that_was_reserved_for_its_own_file`, in `objects`.

**The cost.** A forecast reads a row for each locked version. For a tenant with over 1,000 it is made once a window, in the background, so it can lag. That tenant's first write or quote after a start waits for it. Any other tenant's writes make one more query each slot.
