# `aws s3 sync` skipped an edit that was made while an upload was completed

**Who found it.** An independent tester.

**How it showed.** All of a file's parts had been sent, and its completion waited for 19 to 112 s for the nodes' pads. Meanwhile the file was edited in place, and kept its size.
Every later `aws s3 sync` skipped it, because the saved version's `Last-Modified` was later than the edit.

**The cause.** The gateway took a version's time only after that wait.

**The fix.** It now takes the time when the write gets its serial, which is as soon as all of its bytes have arrived.
An edit during the transfer itself is still older than that time. We did not go back to the start of the upload, because a version would then often be dated before the one that it replaces, and `If-Modified-Since` would give a wrong 304.

**The test.** `test_a_file_s_time_is_not_later_than_an_edit_that_was_made_while_it_was_saved` in `tests/boto/overtaken.py`.

**The cost.** The hour in which a resent file costs only as much as a copy begins that much sooner.
