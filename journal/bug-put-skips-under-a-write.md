# `put` skipped a file that an interrupted write was about to replace

**Who found it.** An independent tester.

**How it showed.** A lab put the wrong file over a good one, pressed Ctrl-C, and ran `put --wait-sealed` with the good one. That said "already had" and exited 0. The abandoned write landed 40 to 150 s later, and the good bytes became a hidden version, which is not renewed.
An interrupted `rm` did the same. No fault was needed.

**The cause.** A save goes on if its client hangs up. `put` decided to skip from the receipt of the newest recorded version, which says nothing of a write in flight.

**The fix.** The gateway marks a receipt whose key has a write in flight, and looks for one before it reads the version. `put` then sends the file, so that its version comes later.

**The test.** `put_does_not_skip_a_file_that_an_abandoned_upload_is_about_to_replace`.

**The cost.** One more query for each receipt, and a new header. The file is sent and charged again in that case. An earlier gateway sends no mark, so upgrade it too.
