# `aws s3 sync` never sent an edit that was made during an upload

**Who found it.** An independent tester, a model.

**How it showed.** A file was edited in place after its first part had been sent. Every later sync sent nothing, and exited 0.

**The cause.** `sync` sends a file of the same size only if it is newer than `Last-Modified`, and the gateway gave it the time of the completion.

**The fix.** A file is dated by the start of its multipart upload or its put, or just after the version that it replaces, since clients order versions by their dates. Statements went by that date too, and a month that is over must not change. So a file whose upload began in an earlier month also records when it was saved.

**The test** is `a_write_rests_on_no_tags_lock_or_bucket_that_has_changed`.

**The cost.** Such a file's entry is a new variant, whose metadata earlier releases cannot read. A completion, or a put that spans two seconds, makes one more read of the catalogue. A file that came in parts now counts as resent for a week, and not an hour. If another write to the key overlaps the upload, the date is later than the start, and an edit can still be missed.
