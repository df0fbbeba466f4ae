# The gateway's error messages were shown with XML's escapes

**Who found it.** An independent check named it as a suspicion, and the test below confirmed it.

**How it showed.** The command line printed `the key&apos;s newest version` for `the key's newest version`.

**The cause.** The client cut the message out of the error's XML, and did not unescape it.

**The fix.** It unescapes the code and the message, and keeps the text as it is if that fails. It also replaces control characters, with which a gateway could have driven the lab's terminal.

**The test** is `a_message_is_unescaped_if_it_can_be_and_cannot_drive_the_terminal` in the client's `s3/error.rs`. It fails without the fix.

**The cost.** None.
