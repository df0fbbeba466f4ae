# A `transfer` that timed out did not say that it may still apply

**Who found it.** An independent review of f3a18aa suspected it, and we confirmed it.

**How it showed.** By reading. The error said to look at the ledger before trying again. While the ledger is halted, that shows nothing, and the transfer applies when it resumes, so a second one would pay twice.

**Cause.** A transaction expires by the ledger's time, which stands still in a halt, and the command's patience does not.

**Fix.** The error of every command that submits a transaction says that it may apply later, and how long to wait before the ledger's answer is final.

**Test.** `ledger::tests::a_transfer_that_got_no_answer_says_that_it_may_yet_apply`, which fails with the earlier wording.

**Cost.** None.
