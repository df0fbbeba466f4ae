# A hold got 200 for a file that had ended meanwhile

**Found by** an independent tester, a model, in [the last check](check-after-the-fixes.md).

**How it showed.** A file whose renewal was off was two windows from its end. A legal hold was sent, and its entry waited six windows to be saved. The hold got 200, and the file then gave 404.

**Cause.** A lock buys only three windows before its entry is saved, since the change may yet be refused. It buys the rest afterwards, and a failure there was only logged.

**Fix.** After such a failure the gateway looks the version up again, and answers that it does not exist if it has ended. The file still ends, as it would have without the hold, if the entry waits for over three windows.

**Test.** `a_hold_fails_if_its_file_ends_while_its_entry_waits` got success without the fix, and passes with it. No tester has attacked the fix.

**Cost.** One more look-up, only after a renewal has failed. We did not time it.
