# `aws s3 sync` never sent an edit that was made during an upload

**Who found it.** An independent tester, a model.

**How it showed.** A file was edited in place after its first part had been sent. Every later sync sent nothing, and exited 0.

**The cause.** `sync` sends a file of the same size only if it is newer than `Last-Modified`, and the gateway gave it the time of the completion.

**The fix.** A file is dated by the start of its multipart upload, or just after the version that it replaces, since clients order versions by their dates. Statements went by that date too, and a month that is over must not change. So the date is never before the month of saving. We first recorded both times in a new variant of the entry. An independent tester, a model, pointed out that earlier commands would take such an SSE-C file for plaintext. We also dated single puts by their start, and took that back when the tester showed a mirror missing such a put for good.

**The test** is `a_write_rests_on_no_tags_lock_or_bucket_that_has_changed`.

**The cost.** A completion, or a put that spans two seconds, makes one more read of the catalogue. A client that compares the date with when it last fetched the file misses a version whose multipart upload was then under way, as it would on S3. If the upload spans two months, or another write to the key overlaps it, the date is later than the start, and an edit can still be missed.
