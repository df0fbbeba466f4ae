# A read that a cut-off gateway refused was in no access log

**Who found it.** An independent tester, a model.

**The cause.** The gateway asks the catalogue whose log a read belongs in. If its lease was not confirmed meanwhile, it dropped that work and answered 503, with no log chosen.

**The fix.** A read that is dropped before the answer goes into its signer's log. Choosing that log first would have kept reads of a public bucket out of its owner's.

**The test** is `a_read_is_logged_although_it_is_refused_while_it_waits_for_the_catalogue`.

**The cost.** None.
