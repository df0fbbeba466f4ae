# A resent file was refused for credit that it did not need

**Who found it.** An independent tester, a model.

**How it showed.** A lab's last affordable file was saved, and its client sent it again. That got 403 `AccountProblem`, although it costs only a copy.

**The cause.** The check on a request's headers assumed the full price. For a part, it asked for that part's price.

**The fix.** One function lets in a put or a part that could be a resend. The write's turn then judges the real price.

**The test** is `a_resend_needs_only_the_credit_for_a_copy`.

**The cost.** An overwrite that the lab cannot pay for may be refused only after its body has arrived.

## Keys with limits

So that a write-only key could learn no file's size, every key with limits was let in if the name had any file. An independent tester, a model, saw that such a key could so fill the spool with parts of any size, without credit.
A key that can read is now treated as its owner is. A write-only key is let in only for a file that it sent itself, and up to that size. The test is `without_credit_a_limited_key_can_send_only_what_may_be_a_resend`.
