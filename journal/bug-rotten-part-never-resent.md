# `put` could not finish once the gateway had lost a part's bytes

**Who found it.** An independent tester.

**How it showed.** A `put` was interrupted, and one of its parts then rotted in the gateway's spool. Every later `put` of that file failed with `InvalidPart`, until the upload expired a week later.

**The cause.** The gateway still listed the part with its right ETag, so `put` skipped it each time.

**The fix.** After `InvalidPart`, `put` sends every part again, once.

**The test.** `large_uploads::put_sends_a_part_again_that_has_rotted_at_the_gateway`.

**The cost.** The whole file is sent again, since the error does not say which part is at fault.
