# Credit that a lock had set aside kept unpaid files for nothing

**Found by** an independent tester, a model.

**How it showed.** A lab's balance could not pay for a large file, but the gateway renewed its sectors again and again and charged nothing.

**The cause.** The job that keeps overdue files worked the balance out for itself, and did not take off what locks had set aside. The job that charges did.

**The fix.** `Accounts::balance` now takes both what is spent and what is set aside, so no caller can leave one out.

**Tested by** `credit_that_a_lock_has_set_aside_keeps_no_other_file`, in `objects`.

**The cost.** Such files now end after their grace period, as the guide says.
