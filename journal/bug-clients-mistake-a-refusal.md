# Three stock clients mistake a refusal

**Partly open. Found by** an independent tester, a model. After a right 503, `s5cmd sync --delete` emptied a local folder, and samtools and `mc mirror` exited 0 with nothing saved.

**The cause** is in the clients, so we tried other answers on them, from a mock.

| client | answers tried | what it noticed |
|---|---|---|
| s5cmd 2.3 | 503 with `ServiceUnavailable`, and with `AccessDenied` | The second, and only if it comes at once |
| mc | Those two, 403 and 400, and later `InvalidAccessKeyId`, `InvalidToken`, `NoSuchBucket` and `SignatureDoesNotMatch` | Only the last two, the last also with a 503 |
| samtools 1.16 | 503, 403 and a broken body, for the part, the completion and the abort | A refusal that closes the connection, if the answer to its abort has no length |

We first concluded that samtools notices nothing, until it noticed a real gateway's refusal in a test. Its behaviour fits an exit code that follows a leftover `errno`.

**The fix.** An error to htslib's writes ends with its connection, as in HTTP/1.0. A 5xx to a listing by mc waits for 12 s, so that its ten tries outlast a usual restart.

**The tests** are `mc_mirror_outlasts_a_short_catching_up` and `samtools_fails_if_its_upload_is_refused`.

**The cost.** `mc ls` takes two minutes to report a lasting refusal.

**What is left** is beyond a gateway's reach: s5cmd and mc when no gateway answers, s5cmd when its key is refused, `mc mirror` with a key that may not list, and samtools behind a proxy, which frames answers in its own way. These tests are expected to fail: `s5cmd_deletes_nothing_after_a_refused_listing`, `s5cmd_deletes_nothing_while_the_gateway_is_down` and `mc_mirror_fails_while_the_gateway_is_down`.

## A fix for s5cmd that did not work

We gave a refused listing by s5cmd's SDK the code `AccessDenied`, and called the bug fixed. Our test passed only because it had `--retry-count=0`. An independent tester, a model, showed that after one retry s5cmd empties the folder whatever the code, even with `--exit-on-error`. As installed it emptied 12 of 12 folders, after about ten minutes of 503. It seems to stop only if the error comes before it has listed the local folder, which no gateway can ensure. So we took the false code out again.

## Holding s5cmd's listing

No error is safe, but s5cmd waits for an answer without end. So a listing by its SDK now waits while the gateway is catching up, cannot confirm its lease, cannot read its tenants or has an unread sector. In the last case the local files may be the only copies.

**The tests** are `s5cmd_deletes_nothing_until_a_gateway_has_caught_up` and `s3cmd_and_s5cmd_delete_nothing_while_a_sector_is_unread`. They allow two retries in place of ten, so that they fail within seconds without the fix.

**The cost.** s5cmd does not name itself, so every program that names only version 1 of the AWS SDK for Go waits in silence where it got 503. Behind a balancer that still uses an unready gateway, it waits there until the balancer's timeout, which is an hour in `deploy/nginx.conf`. Each of its listings also waits for one more question to the verifiers.

**What is left.** s5cmd still empties the folder if it uses up its retries on a gateway that is down, on a proxy's timeouts, or on a 503 that concerns only some files. It does so at once if its key is refused. We could hold that listing too, but then a mistyped key would hang for ever with no message. So the guide still says not to use that option.

**Interrupting it deletes the files too.** We learnt that from the tester's script, which ends s5cmd after two minutes, and so still shows the loss. Against a server that never answers, SIGINT and SIGTERM each emptied 4 of 4 folders, and SIGKILL none. So the wait helps only a sync that is left to finish, and a long one invites Ctrl-C. We keep it, since without it every such sync deletes the files after ten minutes. No test shows this, because it is a race within s5cmd: on busy cores SIGINT emptied 537 of 600 folders.

## A code that mc notices

**Found by** an independent tester, a model: `mc mirror` exited 0 with a revoked key. With no region set it did so after a 503 too, and at once, since it first asks for the bucket's region.

**The fix.** When mc lists or asks for a region, a 5xx or the refusal of an unknown or expired key has the code `SignatureDoesNotMatch`. Its status and message stay, and mc shows only the message. Other denials keep their code, since mc goes on after them, as a key that may only write needs.

**The test** is `mc_mirror_fails_if_the_gateway_refuses_or_its_key_has_ended`.

**The cost.** `mc --json` and `mc --debug` can show a false code. `mc mirror --watch` goes on: an independent tester, a model, saw it outlast a refusal of 20 s and save every file.

## Uploads that are denied

**Found by** an independent tester, a model. With a read-only key, `mc mirror` showed every file as sent and exited 0. With `--watch` it went on doing so after its key had expired.

**The cause.** mc skips a file in silence if its upload gets `AccessDenied` or `NoSuchBucket`, and we had changed the code only for listings.

**The fix.** Its uploads and copies get `SignatureDoesNotMatch` in place of those two, with the true status and message.

**The test** is `mc_mirror_fails_if_its_uploads_are_denied`.

**The cost.** `mc --json` and `mc --debug` show a false code for these errors too.

**What is left.** With a write-only key, `mc mirror` sends no upload at all once its listing is denied, and exits 0. We had thought that it went on to send every file, until a test and an independent tester, a model, showed otherwise. `mc_mirror_fails_if_its_key_may_not_list` is expected to fail.
