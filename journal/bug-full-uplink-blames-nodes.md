# A verifier whose link was full only on the way out blamed honest nodes

**How it showed.** It was suspected from reading, and confirmed on virtual time: with 300 ms of queue on a verifier's way out, a proof that the queue had made late got a no.

**Cause.** A verifier learns of [a full link](full-link.md) from how late its peers' pulses arrive, which shows only the way in. A challenge's clock starts before it leaves.

**Fix.** Each pulse says how long the recipient's pulses have lately waited on their way to the sender. The verifier takes off its own stalls, and believes a queue only if nearly every peer reports it, as it does for the way in.
An exchange is taken to meet that queue four times, which is an estimate. The verifier then listens for two deadlines, and excuses a proof that the queue may have made late.

It never abstains for such a queue. The first version did, and an independent check pointed out that a node could then erase a miss by asking for a few long replies.

**Tests.** In the verifier's `rounds` tests: `a_queue_on_the_way_out_excuses_a_late_proof_but_never_a_missing_one` and `a_liar_cannot_fake_a_queue_on_the_way_out_even_beside_a_slow_or_dead_peer`. We did not try it on a real link.

**Cost.** The call is now `verifier/pulse/2`, so verifiers of earlier builds and of this one do not hear each other's pulses, and must be upgraded together.

**What remains.** A queue so long that a proof takes over two deadlines cannot be told from a cheater's silence. If it holds up most nodes they are reported as unheard, and otherwise as silent. A verifier does not pace its replies, so a caller can cause such a queue.
`a_queue_on_the_way_out_that_outlasts_our_listening_blames_nobody` shows it, and is expected to fail.
