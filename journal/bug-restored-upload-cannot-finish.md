# `put` takes up an upload that it cannot complete

**Open. Found by** an independent tester, a model, with `serve_incomplete_after_s` and an unread sector. That file cannot be put until the sector is read.

**The cause.** [An unfinished upload now outlives its catalogue](bug-parts-lost-with-the-catalogue.md), so `put` finds it. But its completion and its abort both get 503, since the unread sector may already have ended it.

There is no test yet.
