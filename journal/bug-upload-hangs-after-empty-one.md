# After an empty upload, boto3's next one hung

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** An upload that followed an empty one on the same connection took two minutes, and boto3 reported a 200 for it although it had been refused.

**Cause.** boto3 sends `Expect: 100-continue` even with an empty body, and `hyper` then sends the final answer with no `100 Continue`. botocore keeps that status line for the connection,
reads the next upload's answer under it, and waits for a body that never ends.

**Fix.** The gateway closes the connection after such a request, as it already did after refusing a body that it had not read. That resets botocore's state. `hyper` offers no way to send the interim answer.

**Test.** `test_the_upload_after_an_empty_one_gets_its_own_answer` in `tests/boto/objects.py`, which fails without the fix.

**Cost.** A new connection after each empty upload that asks for `100 Continue`.
