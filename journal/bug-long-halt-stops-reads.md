# Reads stop once the ledger has been halted for 300 slots

**Who found it.** We did, when we compared the promises with the cost of [another fix](bug-liar-confirms-a-lost-lease.md), and an independent check of the promises then showed it.

**How it shows.** Two of four verifiers are down. A gateway that reaches the other two serves reads for 300 slots, which is ten minutes on `production`, and then answers 503.
If a gateway with another catalogue has lately been waiting for the key, reads stop after 3 s. A gateway that starts during the halt serves none after a reboot. We had promised that a halted ledger does not stop reads. No design can keep that promise together with the others, so the 300 slots are a limit.

**The cause.** That fix put a bound on the age of a verifier's confirmation of a lease. Before it, reads outlasted any halt, and a gateway that had been deposed could serve stale answers without end.

**Why it cannot be fixed.** Take four verifiers, A, B, C and D, a gateway G, and a successor S whose catalogue is empty.

| run | what happens | what is promised |
|---|---|---|
| 1 | C and D crash. G hears A and B | G answers reads, for ever |
| 2 | A crashes, and G is destroyed with its disk. S hears B, C and D | S takes a write, after some time T |
| 3 | G and A are cut off from the rest. B lies: it treats G and A as in run 1, and the others as in run 2 | no stale answer |

In run 3, G gets exactly the messages of run 1, and S those of run 2. So S acknowledges a write at T, and G goes on serving what it replaced. Run 3 has one faulty verifier, which is within the assumptions.
One of the three promises must go, and we keep the last two: G stops before T. The argument uses no clock, and holds for any protocol among gateways and verifiers. Nodes cannot break the tie, since any number of them may lie.

| way round it | why not |
|---|---|
| T is infinite | A site that loses its disk could take no write for as long as one verifier stayed down |
| The operator says that G is dead | A wrong word gives stale answers. Read-only mode is that choice, with every answer marked |
| G needs 2f+1 verifiers once T has passed | It is safe, but helps only when 2f+1 answer G and not each other. Verifiers that reach each other stay current however long consensus is stuck |

## A standby

The argument holds for every T. A standby with its own catalogue takes over in six slots and 3 s even if a verifier is out of reach, so while one is known, reads cannot outlast a halt by more than that.
We could keep the leeway, and have that standby wait 315 slots whenever one verifier is down. But one verifier down is far more common than f+1, and a quick takeover is what a standby is for. So this is a limit too.

## Gateways that all restart

They served nothing, because a shared catalogue looks the same as its backup. The ledger cannot settle that during a halt: a write may have been signed by B, C and D, and the gateways hear only A, which missed it, and B, which lies.
So the proof must come from something that is not rolled back with a disk. After a reboot there is nothing, and no design can serve reads. Otherwise there is each machine's memory, where a lone gateway already kept a witness.

| option | flaw |
|---|---|
| Each gateway checks its own last write | A backup may have that, and lack another gateway's |
| Each vouches for its last run, until all on the roll are vouched for | A backup may lack a whole gateway that joined later |
| **That, and a witness also notes its run's beats** | Chosen. A gateway joins on two beats of another, so a catalogue with those beats has its row |
| Go on from there into ordinary service | A request could read the catalogue before a recovery, and be confirmed under the next lease. So the run answers under one lease, and starts afresh when the halt ends, which cuts its transfers once |

A gateway that stays away holds up the rest, as it must, since only it knows what it acknowledged.

## While reads are stopped

`lanternvault get` with a receipt still reads from the nodes, and the gateway's operator can turn on [read-only mode](../docs/guides/emergency.md#through-a-gateway).

**The tests.** `leases::reads_outlast_a_halt_by_the_leeway_and_are_then_refused_until_it_ends` is run 1, and asserts what holds.
`a_liar_and_a_verifier_that_is_cut_off_cannot_keep_a_deposed_gateway_answering` is run 3.
`once_a_standby_has_waited_a_halt_stops_reads_until_it_ends` and `a_rival_that_was_known_takes_over_while_a_verifier_still_confirms_the_old_lease` are the same two for a standby.
The restart has `gateways_that_share_a_catalogue_serve_reads_however_often_all_restart_in_a_halt`, `but_they_serve_none_from_an_old_copy_of_it`, and one test in the catalogue.
