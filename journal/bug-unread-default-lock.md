# An upload escaped a default lock that was in an unread sector

**Found by** an independent tester, a model.

**How it showed.** A gateway came back from a backup while the entry that turned Object Lock on could not be read. A plain upload got 200 and was never locked. One that asked for a lock got 400, which no client retries.

**The cause.** Settings that might have been replaced were doubted only if they had Object Lock on already.

**The fix.** A request that needs Object Lock gets 503 while it may be on. When a gap that the gateways were in service without closes, the catalogue notes its horizon in the same transaction. The job `default_locks` then gives each later file its bucket's default, counted from when the file was saved. Refusing plain uploads meanwhile was rejected: any bucket may have an unread default, so one dark sector would stop all writes.

**Tested by** `a_file_gets_the_default_lock_that_was_unread_when_it_was_saved`, in `objects`.

**The cost.** Each such lock costs its tenant as much as an empty file. The file shows no lock until the job has run, which is every 15 slots, and is missed if its bucket's settings are changed before then.
