# `mc mv` deleted a file whose copy had failed

**Who found it.** An independent tester, a model.

**How it showed.** With the nodes paused, `mc mv` of an older file exited 0, and the bucket had neither name.

**The cause.** After an early 200, the gateway sent a whole `<Error>` document and only then broke the connection. mc's parser stops at the end of any document, whatever its name, so it never saw the break.

**The fix.** The error now lacks its end tag, so no XML parser can finish. Its code and message still come first, and our own client reads them. We rejected sending no error at all, which would lose the reason, and never answering early, which would time out slow copies.

**The test** is `mc_keeps_the_source_of_a_move_whose_copy_fails_late`.

**The cost.** A client that did parse such an error now reports a broken connection in place of its code.
