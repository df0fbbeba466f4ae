# `tenant list` called credit "left" that a lock had set aside

**Found by** an independent tester, a model. The operator saw 996,300 credits where the lab had 167,500, and might have refunded them.

**The cause.** The command took only what was spent from the credit.

**The fix.** It also takes what locks have set aside, by the query that the lab's own balance uses, and shows that sum.

**Test.** `the_operator_is_not_told_that_a_lock_s_credit_is_left`.

**The cost.** None.
