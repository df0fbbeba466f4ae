# Verifiers that missed a handover kept a deposed gateway answering

**Who found it.** An independent check of the promises showed it, though the guide already admitted it.

**How it showed.** In the `handover` scenario of the check of the promises, a gateway was cut off with a verifier that was being replaced, and with a second that never heard the handover end. Both went on confirming its lease.
It gave old versions, and 404 for files that its successor had saved. Nobody lied.

**Cause.** A gateway believes f+1 verifiers, and its successor waits for 2f+1. Those sets overlap only within one committee. The two also kept each other level, so no wait of the successor's would have been long enough.

**Fix.** A handover cannot end until every verifier that stays has accepted its deals, and so has executed the transaction that names the new committee. At most f leave, so any f+1 of the old committee include one that knows of the replacement.
Such a verifier now confirms leases only while 2f+1 of its committee have said, within 3 s, that it has executed all that they have. Once the new committee works, too few of the old are left to say that.
A successor waits those 3 s on top of its six slots, once any verifier has been replaced.

**Test.** `verifiers_that_may_have_missed_a_handover_confirm_no_lease`, in the verifier's `committee` tests.

**Cost.** While a replacement is awaited, a halted ledger or starved verifiers stop reads through gateways. `treasury cancel-replacement` ends that state, but only while the ledger works.

A lying verifier could still do the same with one that was cut off, until [a later fix](bug-liar-confirms-a-lost-lease.md), which also changed the successor's wait.
