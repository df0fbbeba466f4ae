# `aws s3 sync` never sent an edit that was made during an upload

**Who found it.** An independent tester, a model.

**How it showed.** A file was edited in place after its first part had been sent. Every later sync sent nothing, and exited 0.

**The cause.** `sync` sends a file of the same size only if it is newer than `Last-Modified`, and the gateway gave it the time of the completion.

**The fix.** A file is dated by the start of its multipart upload, or just after the version that it replaces, since clients order versions by their dates. Statements went by that date too, and a month that is over must not change. So a file that is saved in a later month has that time among its headers, and is charged by it. We first recorded both times in a new variant of the entry. An independent tester, a model, pointed out that earlier commands would take such an SSE-C file for plaintext. 

When every single put was dated by its start, the tester showed a mirror missing one for good. When none was, another showed `sync` missing an edit. So a put is dated by its start unless its key was read meanwhile. A tester then showed that a download which began earlier must count too. One of over 64 KiB does, until 30 s after its last byte has left.

**The tests** are `a_write_rests_on_no_tags_lock_or_bucket_that_has_changed` and `an_upload_that_spans_two_months_is_dated_by_the_first_and_charged_to_the_second`.

**The cost.** A completion, or a put that spans two seconds, makes one more read of the catalogue. A client that compares the date with when it last fetched the file misses a version whose multipart upload was then under way, as it would on S3.

**What is left.** If another write to the key overlaps the upload, the date follows that write, and an edit before it can still be missed. One date cannot be both before that edit, for `sync`, and after that write, for the clients that order versions by date. `an_upload_is_dated_before_an_edit_although_another_write_overtakes_it` is expected to fail.
An edit can likewise be missed during a put whose key is read meanwhile, or that replaces a file while several gateways run, since they do not know of each other's reads.
There the date would have to be before the edit, for `sync`, and after a later read, for a mirror. `so_is_a_put_whose_key_is_read_meanwhile` is expected to fail.
We see only two ways out, and have built neither. Refusing such an upload would make its client send the edited file, but a key that is read often could never be replaced. Holding reads back until the upload ends would stop them for hours.
