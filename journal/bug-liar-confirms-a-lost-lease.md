# A liar and a verifier that is cut off keep a deposed gateway answering

**This bug is open.** A fix exists, at the cost given below, and is still to be made.

**How it shows.** Two gateways have one key and a catalogue each. The first is cut off together with one honest verifier, and the second takes over and saves a file. If another verifier lies that the lease is still the first gateway's,
that makes f+1, and the first gateway answers 404 for the file. `leases::a_liar_and_a_verifier_that_is_cut_off_cannot_keep_a_deposed_gateway_answering` shows it, and is expected to fail.

**Why no fix is free.** Take four verifiers: the liar L, the honest V that is cut off, and A and B.

- The old gateway hears yes from L and V, and nothing from A and B. It would hear exactly the same if L were honest and A and B were down, which is a halted ledger. If reads are to outlast a halt by a time T, it must answer for T here too.
- The successor hears from L, A and B, and nothing from V. It would hear exactly the same if L were honest, V had crashed and the old gateway were dead. So whatever it waits here, it also waits whenever one verifier is down.

No answer is stale only if the successor waits for at least T. Nodes cannot break the tie, because any number of them may lie. Today T has no bound and the wait is six slots.

**The fix.** A gateway answers only within T of a `KeepLease` that the ledger took, and remembers that time across restarts. A successor waits for T before it acknowledges a write.
It may skip the wait if all 3f+1 verifiers have seen its lease and no handover lies within the last T.

| T | reads in a halted ledger | a rebuilt or rebooted gateway, while a verifier is down | the check of the promises |
|---|---|---|---|
| 240 slots | stop after 4 minutes on `rig`, and 8 on `production` | waits as long | `twins` gives a successor 90 s, and would fail |
| 60 s | stop after a minute | waits a minute | `halt` reads for over 200 s, and would fail |

Either choice weakens a promise about availability, and needs one of those scenarios to be replaced and the replacement to be checked independently.

**What to do meanwhile.** Never run two catalogues for one key. Make sure that a gateway is off before starting another that does not share its catalogue.
