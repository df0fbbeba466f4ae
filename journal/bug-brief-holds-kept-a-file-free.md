# Brief legal holds kept a file almost free

**Found by** an independent tester, a model.

**How it showed.** In a bucket with renewal off, a lab placed a hold near a file's end and removed it at once, again and again. The file was kept for term after term.

**The cause.** Placing a lock renews the file's sectors at once, so that it cannot end before the job runs. The charge was left to that job, which found no lock.

**The fix.** A change that frees credit from an overdue lock first has that lock's renewal charged. A retention also buys no time beyond its own date. Buying only a few windows was rejected, since it narrows the margin of a real lock and can still be repeated. Charging straight after placing the lock was rejected, since a removal at another gateway could come first.

A second tester found that a hold which was refused still added the time, since the first check of the credit left out the entry's price. It now counts that, and only three windows are bought before the lock is saved: `a_hold_that_is_refused_adds_no_time`.

**Tested by** `a_brief_hold_pays_for_the_time_that_it_adds`, in `objects`.

**The cost.** Such a removal waits for one more entry, and gets 503 while the renewal cannot be charged.
