# Ctrl-C on `put -` left the stream in `TMPDIR`

**Found by** an independent tester, a model.

**The cause.** The copy of standard input had a name, which only a clean exit removed.

**The fix.** The copy has no name, and is read through its descriptor. A signal handler would not have covered `kill -9`.

A second tester found that the first fix made the copy readable by all, and `get` restored that mode. It is private again, as `standard_input_comes_back_as_a_private_file` checks.

**Test.** `a_put_of_standard_input_that_is_killed_leaves_no_copy`.

**The cost.** Messages call the stream `/proc/self/fd/N`.
