# `put` said that nothing was saved, when it could not know

**Who found it.** It was found by reading, and the test below confirmed it.

**How it showed.** The answer to an upload's completion was lost, and the file changed before `put` tried again. It failed with "nothing was saved", although the name might by then have the file's earlier bytes.

**The cause.** The message spoke for the whole command, and was true only of its last attempt.

**The fix.** It now says not to count the file as saved, and that its name may have the bytes that it had before.

**The test** is `large_uploads::put_does_not_say_that_nothing_was_saved_after_a_completion_that_had_no_answer`. It fails without the fix.

**The cost.** The message is just as cautious when no answer was lost.
