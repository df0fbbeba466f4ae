# s3fs took a refused upload for a saved one

**Who found it.** An independent tester.

**How it showed.** `mv` moved a file of 120 MiB into an s3fs mount while two nodes paused for a few seconds. It exited with 0 and deleted the only copy, and the bucket was empty. It happened in 3 tries of 3.

**The cause.** A completion that takes long sends a 200 early, as S3 does, and tells the outcome in the body. s3fs 1.90 does not read that body, so it never saw the refusal.

**The fix.** After the error's document, the gateway breaks the connection instead of ending the body. Every client notices that, and either sends the request again or reports a failure. The same holds for copies and batch deletes.

A second tester lost a file in the same way behind nginx, which by default speaks HTTP/1.0 to the gateway. In that version a closed connection is the proper end of a body. Such a request is now never answered early.

**The tests.** `test_a_completion_that_is_refused_after_its_status_does_not_end_like_a_success` and `test_a_completion_over_http_1_0_waits_for_its_true_status` in `tests/boto/overtaken.py`, and `a_refusal_after_an_early_status_is_told_and_then_breaks_the_connection` in the gateway.

**The cost.** A stock client reports such a refusal as a broken connection, and shows its reason only if a retry is refused before its status is sent. A proxy in front of the gateway must pass the break on, and one that speaks HTTP/1.0 may time out on a long completion.
