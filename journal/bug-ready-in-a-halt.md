# `/_ready` said yes while the ledger was halted

**Who found it.** An independent check of the promises.

**How it showed.** With two of four verifiers dead, `/_ready` gave 200 at all 13 probes over 72 s, and no upload was answered. It also gave 200 for up to half a second after PostgreSQL had crashed, which failed two runs of the check.

**The cause.** It looked at the gateway's credit, nodes and room, and not at whether enough verifiers were there to save anything, or its database.

**The fix.** Every gateway now asks 2f+1 verifiers a question in each slot, as those that share a catalogue did already, and is not ready once they have been silent for as long as a lease lasts. A second tester showed that verifiers which are split two and two all still answer, so their confirmations of the lease must also have been current within that time. Each probe also makes a query of the catalogue.

**The tests.** `gateway_faults::a_gateway_is_not_ready_while_the_ledger_is_halted`, `leases::a_gateway_is_not_ready_while_the_verifiers_answer_it_but_not_each_other` and `gateways::a_gateway_is_not_ready_once_postgres_has_stopped`.

**The cost.** One more question a slot for a gateway that is alone. In a halt no gateway is ready, so a load balancer must pass requests on even then, or it stops the reads that would succeed.

## The first slots of a halt

The same check then showed 200 for up to six slots into a halt, since the answer rested on what the verifiers had said before the probe came.

A yes now waits until 2f+1 verifiers have answered a question that began after the probe, and f+1 have confirmed the lease as current. A no comes no sooner than before. We rejected a short timeout, with which one slow moment would take every gateway out of the balancer.

The test is `a_gateway_is_not_ready_from_the_moment_that_too_many_verifiers_have_died`. A probe now takes a round trip to the verifiers, and at the start of a halt it hangs for up to six slots. Probes share their questions, of which there are at most 50 a second.

Verifiers that all answer the gateway, and not each other, still count as in step for 3 s. Until then they cannot tell a halt from a slow block. A probe could wait for a block that was begun after it came, but that takes up to a slot, which is longer than many balancers wait, and so it has not been built.
`a_gateway_is_not_ready_in_a_halt_that_the_verifiers_have_yet_to_notice` is expected to fail.

The yes is still true for an upload that fits an open lane, since its receipt needs no link between verifiers. We split four verifiers two and two six times. Each of the 42 probes that then gave 200 was followed by a put of 1 KB that succeeded. Larger uploads were not tried.
