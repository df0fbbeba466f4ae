# A liar and a verifier that was cut off kept a deposed gateway answering

**Who found it.** An independent review of f3a18aa reported it as a bug, though the guide already admitted it, and we found the three smaller holes while arguing that the fix is safe.

**How it showed.** Two gateways had one key and a catalogue each. The first was cut off together with one honest verifier, and the second took over and saved a file. Another verifier lied that the lease was still the first gateway's.
That made f+1, and the first gateway answered 404 for the file. The liar could keep the honest verifier level, so this had no end.

## Why no fix is free

Take four verifiers: the liar L, the honest V that is cut off, and A and B.

- The old gateway hears yes from L and V, and nothing from A and B. It would hear exactly the same if L were honest and A and B were down, which is a halted ledger. If reads are to outlast a halt by a time T, it must answer for T here too.
- The successor hears from L, A and B, and nothing from V. It would hear exactly the same if L were honest, V had crashed and the old gateway were dead. So whatever it waits here, it also waits whenever one verifier is down.

No answer is stale only if the successor waits for at least T. Nodes cannot break the tie, because any number of them may lie. One T for all cases is either too short for a halt or too long for a standby, so the ledger now records which of two applies.

## The fix

1. **A verifier says how old its confirmation may be.** It is *current* if 2f+1 of the verifier's committee have said, within 3 s, that it has executed all that they have. For 300 slots more it is *aged*, and then there is none. While a new committee is named, its age is *unknown*.
2. **A gateway accepts an aged confirmation only if it has leeway.** The ledger grants leeway, for one committee, when a lease is kept, and passes it from each lease to the next. An unknown age is accepted only with a `KeepLease` that was sent after the request came.
3. **A rival makes itself known** with `AwaitLease`. The holder then renounces its leeway, first in its catalogue and its witness, and then on the ledger. It does the same after a handover, and gets a new grant.
4. **A successor waits** from when 2f+1 have executed its lease: for 3 s, and if the ledger shows leeway, until 300 slots more have passed or the whole of that leeway's committee has executed its lease. It adds 5% for the rates of clocks.

## Why that is safe

Let s be the time at which the successor has heard from 2f+1 that they have its lease. Suppose that a request reaches an earlier gateway after the wait, and is answered. Then f+1 verifiers confirmed the old lease [after it came](bug-frozen-clocks.md).
One of them, V, is honest, and has not executed the new lease.

*V's confirmation was not of unknown age,* since the ledger refuses to keep a lease that has been followed.

*V was last vouched for by 2f+1 before s.* If V's committee is the successor's, the two sets of 2f+1 share an honest verifier, which after s reports a height that V has not reached. If V's committee is an earlier one, its handover ended before s.
Every verifier that stayed had by then executed the naming of the next committee, any 2f+1 include an honest one that stayed, and V has not executed the naming. V's committee is not a later one, because the successor accepts no answer from a later epoch than that of the committee it asks.

*So the confirmation was not current,* since 3 s have passed. It was aged, and showed a grant of leeway that the old gateway's catalogue had not renounced. There are two cases.

- The grant was still on the ledger when the successor looked. Then either 300 slots more have passed, and V confirms nothing, or every member of V's committee has executed the new lease, V included.
- It had been renounced, and so by the holder of a lease between the two. A gateway renounces only once it is level, so that holder had itself waited the grant out, and the first case applies to it.

A gateway that restarts without a new lease does so only if its witness shows that the catalogue has every renunciation. The only clocks in the argument are V's and the successor's.
It assumes that an honest verifier's steady clock runs, that at most f of any committee which a gateway still knows are faulty, and that the old verifiers are stopped before a ledger is restored from a backup.

## Three smaller holes that the argument showed

- A verifier could echo a peer's pulse with a height that was older than one it had already answered from. It now reads its latest state first.
- Just after a handover, a verifier still counted the word of the committee before. That word now names its epoch.
- A gateway that was told that its key had no lease waited for nobody, although f+1 may say so from the past. Its request now succeeds only if there really is none.

None of the three has a test of its own.

## The tests

`a_liar_and_a_verifier_that_is_cut_off_cannot_keep_a_deposed_gateway_answering` is the case above, in which the successor waits the whole time.
In `a_rival_that_was_known_takes_over_while_a_verifier_still_confirms_the_old_lease` it does not wait, and the old gateway must refuse a confirmation that still shows leeway.
`a_gateway_answers_on_no_confirmation_that_a_successor_need_not_outwait` covers handovers, `a_catalogue_that_has_forgotten_a_renunciation_of_leeway_is_not_intact` covers restarts, and the ledger's `leases` tests cover its rules.

## The cost

- Reads through a gateway stop once the ledger has been halted for 300 slots, which is five minutes on `rig` and ten on `production`. Before, they never did. They stop after 3 s if a rival has been waiting within the last 600 slots. Receipts and read-only mode still read.
- While a verifier is out of reach, a gateway that starts after a reboot, a lost disk, a restart of PostgreSQL or the death of all that share its catalogue waits for up to 315 slots. So does one that was away while a verifier was replaced. Other such starts wait 3 s instead of six slots.
- While a replacement is awaited, every request waits for a transaction.
- The ledger has two more actions and a larger record of a lease, within version 8 of its rules. `ledger/confirm-lease` is at version 3, so gateways and verifiers must be upgraded together. The catalogue has one more column.
