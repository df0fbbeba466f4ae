# An upload escaped a default lock that was in an unread sector

**Found by** an independent tester, a model.

**How it showed.** A gateway came back from a backup while the entry that turned Object Lock on could not be read. A plain upload got 200 and was never locked. One that asked for a lock got 400, which no client retries.

**The cause.** Settings that might have been replaced were doubted only if they had Object Lock on already.

**The fix.** A request that needs Object Lock gets 503 while it may be on. When a gap that the gateways were in service without closes, the catalogue notes its horizon in the same transaction. The job `default_locks` then gives each later file its bucket's default, counted from when the file was saved. Refusing plain uploads meanwhile was rejected: any bucket may have an unread default, so one dark sector would stop all writes.

**Tested by** `a_file_gets_the_default_lock_that_was_unread_when_it_was_saved`, in `objects`.

**The cost.** Each such lock costs its tenant as much as an empty file. The file shows no lock until the job has run, which is every 15 slots, and is missed if its bucket's settings are changed before then.

A second tester saw that a repeated pass put back a governance retention which its lab had removed. It no longer does, unless the version also has a hold: `a_late_default_that_was_removed_is_not_put_back`.

**What remains.** The note is only in the catalogue. If that is lost again before the job has run, or a standby takes over, the files get no default. `a_file_gets_that_default_although_the_catalogue_is_lost_again_first` is expected to fail. Keeping the horizon in the usage file has not been tried.
