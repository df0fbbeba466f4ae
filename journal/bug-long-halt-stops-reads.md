# Reads stop once the ledger has been halted for 300 slots

**Who found it.** We did, when we compared the promises with the cost of [another fix](bug-liar-confirms-a-lost-lease.md), and an independent check of the promises then showed it.

**How it shows.** Two of four verifiers are down. A gateway that reaches the other two serves reads for 300 slots, which is ten minutes on `production`, and then answers 503.
If a gateway with another catalogue has lately been waiting for the key, reads stop after 3 s. Gateways that share a catalogue serve none if they all restart during the halt, since they cannot tell that it is up to date, and one that is alone then serves no listing. We promised that a halted ledger does not stop reads, so this is an open bug.

**The cause.** That fix put a bound on the age of a verifier's confirmation of a lease. Before it, reads outlasted any halt, and a gateway that had been deposed could serve stale answers without end.

**Why it is not fixed.** A gateway that hears from two verifiers cannot tell a halt from being cut off with one liar and one honest verifier while a successor takes over. If it answers for a time T, the successor must wait for T whenever one verifier is down.
[The other page](bug-liar-confirms-a-lost-lease.md#why-no-fix-is-free) has the argument. With no bound on T, a lost catalogue could never be rebuilt while a verifier was down. A stale answer is worse than an error, so the bound stays.

**What to do.** `lanternvault get` with a receipt still reads from the nodes, and the gateway's operator can turn on [read-only mode](../docs/emergency.md#through-a-gateway).

**The test.** `leases::reads_outlast_a_halt_of_any_length` shows it, and is expected to fail.
