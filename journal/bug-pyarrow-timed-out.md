# pyarrow could not save a large file, or move an older one

**Who found it.** An independent tester, a model.

**The cause.** pyarrow's SDK gives up after 3 s of silence. The gateway slows a fast upload by holding back each part's answer, for 10 s with pyarrow's parts. A copy that must save its bytes again was silent for 10 s too.

**The fix.** That SDK is known by its `User-Agent`. After 1.5 s it gets its status and headers, and then spaces until the wait is over.

| option | why not |
|---|---|
| Reading the part slowly | Sockets can buffer a whole part, and the client then sees the same silence |
| A shorter hold | The spool would fill, and the upload would be refused |
| The same for every client | A part's answer has no body in S3, and an early status hides a copy's error |

**The test** is `pyarrow_is_never_left_in_silence_by_a_part_or_a_copy`.

**The cost.** To that SDK, a copy that fails after 1.5 s is a broken connection. A single put cannot be answered early, so one that waits for long still needs a longer `request_timeout`.
