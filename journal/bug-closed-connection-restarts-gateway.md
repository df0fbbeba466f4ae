# A closed connection to PostgreSQL restarted the gateway

**How it showed.** With `idle_session_timeout`, the first burst of reads after a quiet spell met a closed connection, and the gateway started afresh and cut every transfer.
In a stress test, a restart of PostgreSQL that took 0.5 s cost 5 s, and a cut of 15 s cost 27 s. With a verifier down as well, [it cost 320 s](bug-restart-with-a-verifier-down.md).

**The cause.** It was [deliberate](sharing-a-catalogue.md#a-database-that-may-be-old). A new connection may lead to a restored backup, and the gateway had no way to tell.

| how to tell | flaw |
|---|---|
| the server's start time | It says nothing after a restart, and a machine's snapshot keeps it |
| the position in the log, or a transaction's status | A restored server reuses both |
| each run counts its own commits | A backup may have all of ours, and lack another gateway's |
| **that, and a roll call of the other runs** | chosen |

**The fix.** Each transaction raises its run's count. A writer that reconnects ends its old session, and compares the counts. One more than it knew means that its last commit was made, and the same count that it must be run again.
It then waits until every other run has committed again, or a level one has beaten. Otherwise, and after any failover, it starts afresh as before. A new reader must see a commit that was made after it connected.
A gateway now joins on two beats of a living one, not one, so that the living one cannot believe a backup which lacks the newcomer.

A connection whose packets go unacknowledged for 2 s is replaced, since TCP's doubling pauses outlast a cut.

**The tests** are the catalogue's `reconnecting`, and `gateways_ride_out_closed_connections_and_restarts_of_postgres_with_a_verifier_down`, which failed on the build before. The simulation has no PostgreSQL, so it does not cover this.

**What a fault costs now.** `outages --cut`, in `tools/load`, harms two gateways under light traffic and checks every answer. This is one run of a test build on a busy machine.

| fault | it lasted | longest without a read | without a write | failed requests |
|---|---|---|---|---|
| none | | 0.47 s | 0.55 s | 0 |
| PostgreSQL is cut off | 15.08 s | 15.98 s | 16.03 s | 0 |
| it crashes and restarts | 0.13 s | 0.34 s | 0.44 s | 0 |
| the same, with a verifier down | 0.19 s | 0.52 s | 0.59 s | 0 |
| the whole site does, with a verifier down | 0.25 s | 3.98 s | 4.20 s | 267 |
