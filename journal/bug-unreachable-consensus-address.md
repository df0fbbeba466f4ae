# A verifier was seated at a consensus address that nobody could reach

**Found by** an independent tester, a model, who replaced two verifiers and gave each a closed port. Both worked, since they dialled the founders. When one founder failed, the ledger halted until it returned.

**The cause.** `treasury replace-verifier` checked only the address for calls.

**A wrong guess.** At first the command tried the port itself. The guide opens it only to the other verifiers, so that would have refused a correct deployment.

**The fix.** A newcomer keeps its consensus port open while it waits, and the command asks the verifiers to connect to it. Only the treasury may ask that. The command refuses if f+1 cannot connect, so a liar cannot hold up its own replacement.

**The test** is `a_newcomer_whose_consensus_address_is_out_of_reach_is_not_named`.

**The cost** is one new call. Verifiers of earlier releases do not know it, and so raise no objection. The check shows only that something listens there, so the port of another program passes it. A verifier that is already seated at a wrong address must be replaced.
