# An unfinished repair was deleted although it was the last copy

*This page describes the code at b1aef5fb, which has since been removed.*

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

## The last holder died a moment later

**How it showed.** That fix looked only at the moment of the refusal. If the last holder died just after it, or the repairer was away until its repair had been ended, the node kept the bytes and nothing ever read them.
We found this ourselves while making the first fix, and kept a test of it that was expected to fail.

**The cause.** The ledger had one record for two things: that a node must keep a copy, and that a copy is worth asking for. Releasing the room therefore forgot the source.

**The fix.** Every repair that ends unsaved is now listed as a retired copy until two replicas are sound, unless it was forged or its node says that it made nothing. That includes one that timed out, was overtaken by a second attempt, or was called off by a restore.
If its node has not said which segments it has, it is asked for any of them. Unless it is the last copy already, it is a *leftover*: its node is told that it is released, as before, and keeps it in the trash, where it can be read.
The node's own guard, described above, holds it for the term once no passing replica has its segments.

We did not tell the node to keep it, because the copy could then take the only room that the next attempt could use, while waiting for that very attempt. The first fix had this fault if the source had only been away for a moment.
So when a repair has no place, a kept copy whose node is short of room becomes a leftover, provided that a sound replica has all of it. That alone [freed no room on a real node](bug-old-copy-kept-the-only-room.md).

Once a sector has eight leftovers, a new one takes the place of the oldest that a sound replica covers. If there is none, no old one goes, so failed attempts cannot push out the copy that they all need. The new one was then never listed, which was [a bug of its own](bug-ninth-leftover-forgotten.md).

**The tests.** These failed before the fix: `an_abandoned_repair_is_a_source_if_the_last_holder_dies_soon_afterwards`, `a_repair_that_was_ended_while_its_node_was_away_is_a_source_when_that_returns`,
`a_failed_repair_does_not_keep_the_only_room_from_the_next` and `failed_attempts_neither_pile_up_nor_push_out_the_last_copy`, and on real processes `a_sector_is_rebuilt_from_a_repair_that_was_released_before_its_last_holder_died`.
The random histories now check after every block that no repair which ends before its commit is forgotten while fewer than two replicas are sound.
`a_leftover_that_is_not_there_does_not_hold_up_a_repair_around_a_lost_segment` covers a node that claims what it lacks.
The histories also found a fault in this fix: a leftover was dropped for a replica that was losing its seat in the same block. That replica no longer counts, and the seed is kept in `proptest-regressions`.

**The cost.** One more field in a retired copy and in a node's record, in version 8 of the rules. A segment is recorded as lost only once the leftovers have failed to serve it too, or their nodes have been silent for a window.
If all three holders are away until they are due, what the leftovers lack is listed as lost until a holder returns. A node that is leaving gets its stake back as before, but stays a member while it has leftovers.

**The limit.** A leftover is a chance and not a replica. Its node deletes it after `trash_windows`, a week on `production`, if some replica has been passing all that time.
