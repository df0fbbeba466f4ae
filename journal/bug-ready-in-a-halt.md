# `/_ready` said yes while the ledger was halted

**Who found it.** An independent check of the promises.

**How it showed.** With two of four verifiers dead, `/_ready` gave 200 at all 13 probes over 72 s, and no upload was answered. It also gave 200 for up to half a second after PostgreSQL had crashed, which failed two runs of the check.

**The cause.** It looked at the gateway's credit, nodes and room, and not at whether enough verifiers were there to save anything, or its database.

**The fix.** Every gateway now asks 2f+1 verifiers a question in each slot, as those that share a catalogue did already, and is not ready once they have been silent for as long as a lease lasts. A second tester showed that verifiers which are split two and two all still answer, so their confirmations of the lease must also have been current within that time. Each probe also makes a query of the catalogue.

**The tests.** `gateway_faults::a_gateway_is_not_ready_while_the_ledger_is_halted`, `leases::a_gateway_is_not_ready_while_the_verifiers_answer_it_but_not_each_other` and `gateways::a_gateway_is_not_ready_once_postgres_has_stopped`.

**The cost.** One more question a slot for a gateway that is alone. In a halt no gateway is ready, so a load balancer must pass requests on even then, or it stops the reads that would succeed.
