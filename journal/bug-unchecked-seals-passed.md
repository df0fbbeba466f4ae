# Conspirators passed windows after their seal was due

**Who found it.** An independent review of f3a18aa showed it, [an independent check of tails](attacking-tails.md#left-open-the-worst-first) had noted the stalling and the restored tail, and a later one found the way round by giving notice. The record does not say who found the other two ways round.

**How it showed.** Three nodes committed made-up roots at the last moment and stalled the checks. They passed windows that closed after the seal was due, ten of them when no verifier voted. A tail that was restored from a backup passed too, though nothing challenged it.

**The cause.** A timely commit stops the seal's clock, so that slow verifiers fault nobody. Nothing else held the verdict back.

**The fix.** A replica that has such a segment when a window closes is in debt for that window, so its node's verdict and the replica's pay wait. Only the check passes that debt, and no sweep. It fails if the replica becomes overdue or has to be replaced.
An unrelated miss in a later window does not fail it.

A leaving node hands a replica over only once it is sealed, since an independent check found that giving notice would otherwise pass the debt.
A replica that was being replaced could pass the debt too, by passing a sweep before its replacement was saved. Now the debt fails whenever the replica loses its seat.

The end of the term was a third way round, for a sector with a term of a few windows. Passing the debt then passes conspirators, and failing it charges honest nodes for slow verifiers.
So the ledger keeps the sector, a window at a time, for as long as a passing replica in it owes a seal. The term itself is settled on time. After it the sector is challenged as ever, but earns nothing, is not repaired, costs no replica's collateral but for a forgery, and cannot be renewed.
Stalling the check therefore gains nothing, and ends within the same limits as in the term.

**The tests.** `unchecked_seals` in the ledger's `rules` tests. `a_segment_that_is_never_sealed_passes_no_window_that_opens_after_its_deadline` failed before the fix.
So did `the_end_of_the_term_does_not_pass_a_window_that_waits_for_a_seal` and `a_replica_that_passes_again_while_it_is_being_replaced_does_not_pass_the_windows_that_waited`.

**The cost.** When verifiers are behind with their checks, honest nodes' verdicts and pay come a window later. A node that gives notice must still seal its tails.
If the term ends meanwhile, all three nodes keep and prove the sector unpaid until the check, and a replica that is not passing then fails the windows that waited. This is part of version 8 of the rules.
