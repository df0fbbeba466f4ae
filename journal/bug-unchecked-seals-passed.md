# Conspirators passed windows after their seal was due

**How it showed.** Three nodes committed made-up roots at the last moment and stalled the checks. They passed windows that closed after the seal was due, ten of them when no verifier voted. A tail that was restored from a backup passed too, though nothing challenged it.

**The cause.** A timely commit stops the seal's clock, so that slow verifiers fault nobody. Nothing else held the verdict back.

**The fix.** A replica that has such a segment when a window closes is in debt for that window, so its node's verdict and the replica's pay wait. Only the check passes that debt, and no sweep. It fails if the replica becomes overdue or has to be replaced.
An unrelated miss in a later window does not fail it.

A leaving node hands a replica over only once it is sealed, since an independent check found that giving notice would otherwise pass the debt.
If the replica is passing and its term ends before the check, nothing is left to check. It then passes if its node is answering, as other debts do. Failing it would charge honest nodes for slow verifiers.

**The tests.** `unchecked_seals` in the ledger's `rules` tests. `a_segment_that_is_never_sealed_passes_no_window_that_opens_after_its_deadline` failed before the fix.

**The cost.** When verifiers are behind with their checks, honest nodes' verdicts and pay come a window later. A node that gives notice must still seal its tails. This is part of version 8 of the rules.
