# A hold got 200 for a file that the gateway had failed to keep

**Found by** independent testers, models: first in [the last check](check-after-the-fixes.md), and then by attacking the first fix.

**How it showed.** A file whose renewal was off was near its end, and a legal hold on it got 200. The file then ended. In the first case the hold's entry had waited six windows to be saved. In the second the gateway's own key could pay for uploads but not for the renewal, and a retry of the hold got 200 too.

**Cause.** A lock buys only three windows before its entry is saved, since the change may yet be refused. It buys the rest afterwards, and a failure there was only logged. A retry found the lock in place, and bought nothing.

**A first fix that fell short.** It answered 404 if the version had already ended, and 200 after any other failure. The 404 was wrong too, since it promises that nothing was saved or charged, and the entry was both.

**Fix.** A request that sets a lock, or finds it set, succeeds only once the version lasts for an eighth of a term or to the lock's date. Otherwise it gets a 500 which says that the lock is saved and the version is not safe. The file still ends if the gateway cannot renew it in time, but its lab is told. Buying all the time first would allow a plain refusal, but [a refused hold would then keep a file for nothing](bug-brief-holds-kept-a-file-free.md).

**Tests.** `neither_a_hold_nor_its_retry_succeeds_until_its_file_is_renewed` and `a_hold_fails_if_its_file_ends_while_its_entry_waits`. No tester has attacked this fix.

**Cost.** Repeating a lock on a version that is near its end now waits for the ledger, and can fail. Other requests do no more work than before.
