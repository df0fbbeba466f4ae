# A cancelled COMMIT blocked a key until a restart

**Who found it.** An independent tester, a model.

**How it showed.** An administrator cancelled one slow `COMMIT`. Every retry of that put then hung, and every conditional write to its key got 409.

**The cause.** PostgreSQL finished the commit, and then reported the cancellation as an error. The writer took any error on a living connection for a rollback, so nobody owned the committed intent.

**The fix.** A failed commit takes the path of a lost connection. The writer connects again, reads its count in `runs.commits`, and repeats the transaction only if it was not made. Asking on the old connection would have been a second mechanism, and that question can be cancelled too.

**The test** is `a_commit_that_is_made_and_then_reported_as_cancelled_is_a_success`.

**The cost.** A failed commit costs a new connection and a roll call. One that fails every time is tried for 20 s before its writes are refused.
