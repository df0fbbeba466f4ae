# One dead verifier and a lost catalogue stopped writes for ten minutes

**Found by** the project's own check, in a draft scenario that was then discarded. Five tests had also been changed so that they no longer met this fault.

**The cause.** A successor must [outwait its predecessor's leeway](bug-restart-with-a-verifier-down.md) unless every verifier that the predecessor heeds has the new lease. Only the catalogue recorded which those were, and only an intact catalogue showed that the predecessor had ended.

**The fix** has two parts, and neither reads a clock.

- **The ledger has the record too.** Once its catalogue has it, a gateway sends `StopHeeding`. The next lease, and only that one, can read it with `UnheededBefore`. A successor copies it into its own catalogue and sends it again, so a second loss waits no more than the first.
- **A lone gateway's process locks its witness,** and notes its lease there once it has outwaited its predecessors. The next process that gets the lock knows that the first has ended. It names that lease when it takes its own, so the ledger checks that no other came between.

| rejected | why |
|---|---|
| The record belongs to the grant, and passes through every lease | A holder that has not read it yet, or that runs release 0.2, would still heed that verifier |
| Verifiers keep a signed note in memory, with no new rule | A power cut loses it together with the catalogue, and it cannot show that no lease came between |
| Trust the lock on `data_dir` | It is deleted with the folder, while the old process may still run |

**The tests** are `nor_need_a_successor_whose_catalogue_is_empty_or_the_one_after_it` and `a_gateway_that_loses_its_catalogue_as_a_verifier_dies_outwaits_nobody`. The discarded scenario was written anew as `promises mute`.
The five tests are as they were. They restart the gateway on one machine, so it is the lock that serves them. They are patient enough to outwait a leeway, so they do not guard the fix: one took 42 s with it, and over 150 s without.

**The cost.** The ledger has one more action and one more table, under rules 11. A gateway sends one transaction when it misses a verifier, and one at each start until that returns.

**What remains.** Suppose that the gateway's machine is lost or rebooted, or its catalogue is shared, and the verifier fails later than about 5 s before the gateways do. Writes then still wait for it, or for 315 slots.
The successor sees just what it would if the old gateway and that verifier had been cut off together. The old gateway, with one liar's help, sees just what it would in a halt. [No protocol](bug-long-halt-stops-reads.md) lets the first write sooner than the second stops reading.
`another_machine_writes_at_once_although_a_verifier_died_with_the_first` is expected to fail.
