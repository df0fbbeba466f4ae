# Three stock clients mistake a refusal

**Partly open. Found by** an independent tester, a model. After a right 503, `s5cmd sync --delete` emptied a local folder, and samtools and `mc mirror` exited 0 with nothing saved.

**The cause** is in the clients, so we tried other answers on them, from a mock.

| client | answers tried | what it noticed |
|---|---|---|
| s5cmd 2.3 | 503 with `ServiceUnavailable`, and with `AccessDenied` | The second, and only if it comes at once |
| mc | Those two, 403 and 400 | None |
| samtools 1.16 | 503, 403 and a broken body, for the part, the completion and the abort | A refusal that closes the connection, if the answer to its abort has no length |

We first concluded that samtools notices nothing, until it noticed a real gateway's refusal in a test. Its behaviour fits an exit code that follows a leftover `errno`.

**The fix.** An error to htslib's writes ends with its connection, as in HTTP/1.0. A 5xx to a listing by mc waits for 12 s, so that its ten tries outlast a usual restart.

**The tests** are `mc_mirror_outlasts_a_short_catching_up` and `samtools_fails_if_its_upload_is_refused`.

**The cost.** `mc ls` takes two minutes to report a lasting refusal.

**What is left** is beyond a gateway's reach: s5cmd after any failed listing, mc when no gateway answers or after a longer refusal, and samtools behind a proxy, which frames answers in its own way. These tests are expected to fail: `s5cmd_deletes_nothing_after_a_refused_listing`, `s5cmd_deletes_nothing_while_the_gateway_is_down` and `mc_mirror_fails_while_the_gateway_is_down`.

## A fix for s5cmd that did not work

We gave a refused listing by s5cmd's SDK the code `AccessDenied`, and called the bug fixed. Our test passed only because it had `--retry-count=0`. An independent tester, a model, showed that after one retry s5cmd empties the folder whatever the code, even with `--exit-on-error`. It seems to stop only if the error comes before it has listed the local folder, which no gateway can ensure. So we took the false code out again, and the guide now says not to use that option.
