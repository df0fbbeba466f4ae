# Credit in the last window of grace did not save the files

**Found by** a model, by reading the code.

**How it showed.** A lab was given credit while its files could still be read, and they ended all the same.

**The cause.** The jobs that renew files run once a window, which is half an hour on `production`. Nothing acted on credit that came after their last pass.

**The fix.** The leading gateway looks at the tenants' file in every slot. If a tenant's credit has risen, its overdue files are renewed at once, as they are when a bucket's renewal is switched on.
A longer grace period was rejected, since `ls` shows its real end and the same gap would come before that.

**The test** is `credit_that_arrives_in_the_last_window_of_grace_saves_a_file`.

**The cost.** One `stat` a slot. A renewal still takes a slot and a transaction, so credit that comes in the very last seconds is too late. If that one attempt fails, the next is the job's.
