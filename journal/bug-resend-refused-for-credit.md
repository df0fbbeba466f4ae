# A resent file was refused for credit that it did not need

**Who found it.** An independent tester, a model.

**How it showed.** A lab's last affordable file was saved, and its client sent it again. That got 403 `AccountProblem`, although it costs only a copy.

**The cause.** The check on a request's headers assumed the full price. For a part, it asked for that part's price.

**The fix.** One function lets in a put or a part that could be a resend. The write's turn then judges the real price.

**The test** is `a_resend_needs_only_the_credit_for_a_copy`.

**The cost.** An overwrite that the lab cannot pay for may be refused only after its body has arrived.
