# A verifier is seated at a consensus address that nobody can reach

**This bug is open.** An independent tester, a model, replaced two verifiers and gave each a closed port. Both worked, since they dialled the founders. When one founder failed, the ledger halted until it returned.

**The cause.** `treasury replace-verifier` checks only the address for calls.

**What we tried.** The newcomer kept its consensus port open while it waited, and the command refused an address that took no connection.
Our wrong guess was that the treasury can reach that port. The guide opens it only to the other verifiers, so the check would have refused a correct deployment, and we took it back.

**The fix left to try** keeps the open port, and has the command ask the verifiers to dial it. That needs a new call, which only the treasury may make.

**The test** is `a_newcomer_whose_consensus_address_is_out_of_reach_is_not_named`, which is expected to fail.
