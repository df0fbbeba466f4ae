# An unfinished repair was deleted although it was the last copy
**Who found it.** The record does not say who found it.

**How it showed.** Two holders die, a repairer copies most of the sector from the third, and then that one dies too. The repairer gave up, and what it had copied was never read or repaired again.
It was deleted after the trash period. So was a finished repair that then missed its first challenge.

**The cause.** The ledger released every repair that failed, without asking whether its source still existed. A node notes a term only for replicas that have a seat, so its trash did not hold this one for the term.

**The fix.** A repairer that gives up now says which segments it has, with the new action `AbandonRepair`. If one of them cannot be served by any holder at that moment, the ledger makes the replica a retired copy.
The same goes for a committed repair that is refused for anything but forgery. Readers and repairers use it like any other retired copy, and the segments that it lacks are reported as lost once the other holders are silent and due.
Its node's word costs nothing to believe: every segment is checked against its data root as it is read, and a copy that fails is recorded as unreadable.

The node has a guard of its own. It notes the term of any released replica that has a segment which no passing replica has, and so keeps it until three replicas have the data or the term ends.

**The tests.** In the ledger's `last_copies.rs`, `what_a_repairer_had_copied_when_the_last_holder_died_is_kept_and_repaired` and `a_finished_repair_that_misses_its_first_challenge_is_kept_if_the_last_holder_has_died`.
The random histories abandon repairs too. On the node, `a_released_repair_is_kept_while_no_passing_replica_has_its_segments`.

**The cost.** One more action in version 8 of the rules. A copy that is kept takes room, unpaid, until two replicas are sound. If the last holder is only away, and for long enough to be due, the segments that the repairer lacked
are listed as lost until it returns.

**What remains.** A release is final. If the last holder dies only after an attempt was released, or the repairer is itself away until its repair has been ended, the ledger does not know of that copy. The node keeps the bytes, but nothing repairs from them.
`an_abandoned_repair_is_a_source_if_the_last_holder_dies_soon_afterwards` shows this, and is expected to fail.
