# `put` replaces an SSE-C file that appears after it has begun

**Open. Found by** an independent tester, a model. `put` trusts its first listing, so it never looks at the name again. A second look would only narrow the race, and `If-None-Match` gets 409 beside an abandoned upload. The gateway needs a condition that refuses only an encrypted file.

**Test.** `put_does_not_replace_a_file_that_got_sse_c_since_its_listing`, which is expected to fail.
