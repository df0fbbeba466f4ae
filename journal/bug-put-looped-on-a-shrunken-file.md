# `put` sent a file that had shrunk again and again

**Found by** an independent tester, a model. `put` said that it had lost the gateway, and went on for 15 minutes.

**The cause.** The body ended before its stated length, and the HTTP library reported that as a broken link.

**The fix.** An early end of the file is reported as a change of the file.

**Test.** `a_file_that_shrinks_while_it_is_sent_is_not_taken_for_a_broken_link`.

**The cost.** None.
