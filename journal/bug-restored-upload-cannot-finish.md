# `put` took up an upload that it could not complete

**Found by** an independent tester, a model.

**How it showed.** With `serve_incomplete_after_s` and an unread sector, a file with an unfinished upload could not be put until the sector was read.

**The cause.** [An unfinished upload now outlives its catalogue](bug-parts-lost-with-the-catalogue.md), so `put` found it. But its completion and its abort both get 503, since the unread sector may already have ended it.

**The fix.** The listing of uploads leaves those out until the sector is read, so any client begins a new one. That listing is given only if the operator allows stale answers, and is marked.
We rejected a change to `put`, since earlier releases and other clients resume uploads too. Allowing the completion could save an upload twice, or after its abort.

**The test** is `an_upload_that_an_unread_sector_may_have_ended_is_not_offered_for_resuming`.

**The cost.** The file's parts are sent again, and the old ones stay in the spool for up to a week.
