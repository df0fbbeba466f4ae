# An audit said that files were renewed, for a lab with no credit

**Found by** an independent tester, a model, with a read-only key for one bucket.

**The cause.** Such a key may not ask for the account, and the refusal was taken for "the credit is not short".

**The fix.** Whether the credit is short may be unknown, and the report then says `unknown`.

**Test.** `an_audit_that_may_not_see_the_credit_does_not_say_that_files_are_renewed`.

**The cost.** A report that is to say that files are renewed needs a key that may see the credit.
