# `put` replaced an SSE-C file that appeared after it had begun

**Found by** an independent tester, a model, with no fault. The name then had a version that needs no key and cannot be erased. The same tester saw one SSE-C file stop a whole dry run.

**The cause.** `put` trusted its first listing. A second look would only narrow the race.

**The fix.** The gateway judges it in the transaction that gives the write its turn: `put` sends `x-lanternvault-spare-encrypted`, and gets 412. We rejected `If-None-Match`, since a conditional write is never joined by its retry, so a lost answer would have become a failure. A dry run now lists such a file as a failure, and goes on.

**Test.** `put_does_not_replace_a_file_that_got_sse_c_since_its_listing`.

**The cost.** `put` waits for an encrypted write to the same key that is in flight. The first fix waited for any write, which a test of abandoned uploads caught, so an intent now says whether it is encrypted. An overwrite reads one more row. The parts of a file of over 64 MiB are sent before the completion is refused, so they stay until their term ends, under no name.
