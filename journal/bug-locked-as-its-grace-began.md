# A file that was locked as its grace period began was never renewed

**Found by** an independent tester, a model.

**How it showed.** A renewal failed, for want of credit or because a dead gateway's was still in flight, and the gateway began to buy the file's grace period. Meanwhile the lab locked the file, and got 200. The file was never renewed or charged for again, and ended with its grace period, under a compliance lock and with credit in hand.

**The cause.** A row of `dues` said which job renews it by the sign of `bucket` and the flag `lapsed`. That makes six states, which five statements set one column at a time, and the jobs looked for four. `mark_lapsed` set the flag on a row that had become a lock's.

**The fix.** `catalogue/src/classes.rs` names the three classes, and one function works out a version's. Paying and lapsing no longer change a class. A job, `review`, reads every version once in each catalogue, and gives a class to those that lack one.

| option | why not, or why |
|---|---|
| Have the locks' jobs ignore the flag | It mends this state and leaves [the other](bug-once-doubted-never-renewed.md) |
| A column for the class, and a migration | It rewrites a row for each file while the gateway is down, and bars going back |
| Look for strays at every start | A stray may have no row, so only a pass over all files finds it |
| **One pass in the background, whose place is kept in the catalogue** | Chosen. A restored backup is reviewed again, since it lacks the mark |

**The tests,** in `catalogue/src/tests/classes.rs`: `a_file_that_is_locked_while_its_grace_is_bought_is_renewed` records the lock between the two steps of the race. `a_review_gives_each_stray_version_its_class` starts from the rows that 5031f425 left.

**The cost.** Each catalogue's claims are read once. The schema is unchanged.
