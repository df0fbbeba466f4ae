# A verifier whose link was full only on the way out blamed honest nodes

**Who found it.** An independent review of f3a18aa suspected it, we confirmed it, and an independent check found the flaw in the first fix.

**How it showed.** It was suspected from reading, and confirmed on virtual time: with 300 ms of queue on a verifier's way out, a proof that the queue had made late got a no.

**Cause.** A verifier learns of [a full link](full-link.md) from how late its peers' pulses arrive, which shows only the way in. A challenge's clock starts before it leaves.

**Fix.** Each pulse says how long the recipient's pulses have lately waited on their way to the sender. The verifier takes off its own stalls, and believes a queue only if nearly every peer reports it, as it does for the way in.
An exchange is taken to meet that queue four times, which is an estimate. The verifier then listens for two deadlines, and excuses a proof that the queue may have made late.

It never abstains for such a queue. The first version did, and an independent check pointed out that a node could then erase a miss by asking for a few long replies.

If the queue may have left a node less than a deadline of those two, a proof that never came is reported as unheard. It used to be a strike, which led to repairs and cost collateral.
A cheater that causes such a queue still fails the window. It puts off its strike only for as long as it keeps the links of more than f verifiers full, and no slot counts meanwhile.

**Tests.** In the verifier's `rounds` tests: `a_queue_on_the_way_out_excuses_a_late_proof_but_never_a_missing_one`, `a_queue_on_the_way_out_that_outlasts_our_listening_is_no_strike`, which failed before the fix,
`a_silent_node_gets_its_strike_if_a_queue_on_the_way_out_left_it_a_whole_deadline` and `a_liar_cannot_fake_a_queue_on_the_way_out_even_beside_a_slow_or_dead_peer`. We did not try it on a real link.

**Cost.** The call is now `verifier/pulse/2`, so verifiers of earlier builds and of this one do not hear each other's pulses, and must be upgraded together.
While the queue is over a quarter of a deadline at more than f verifiers and a node that was present does not answer, windows wait, and so does the repair of a node that has died meanwhile.

**What remains.** A node whose proof such a queue held back still loses that window's pay, as it does when [verifiers are cut off](limits-of-verdicts.md), and for the same reason: it cannot be told from a cheater's silence.
A caller could cause such a queue until verifiers began to [pace their replies](pacing-a-verifier.md).
