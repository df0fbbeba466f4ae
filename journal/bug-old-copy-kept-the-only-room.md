# An old copy kept the only room from the repair that it was waiting for

*This page describes the code at b1aef5fb, which has since been removed.*

**Who found it.** An independent tester suspected it from the code, and left a sector at one replica in a run with a nearly full repairer. Our tests then confirmed it.

**How it showed.** A repairer has room for one replica, and has copied part of a sector when the last holder goes away. A holder returns, and no other node has room. The sector was never repaired.
The same happened to a node that came back after it had been replaced, when it was the only place for the third replica.

**The causes.**

- The ledger released the old copy to make way, and took its room for free. But a node keeps a released copy in its trash until three replicas are sound, and takes the trash off its offer. So the ledger saw no room again.
  The test of [that earlier fix](bug-unfinished-repair-released.md) had a ledger and no node, and missed this.
- A copy made way only if a sound replica covered it in another seat than the one that it had been made for. The holder that returned could be in that very seat.
- Once two replicas were sound the ledger forgot the copy, which still took the room that the third needed.

**The fix.** When a repair has no other place, the ledger deals it to a node that would have room without its copy of that sector, provided that a sound replica has all that the copy has.
A released copy now stays listed, as a leftover, until all three replicas are sound.

The node seals as many segments of the new replica as it has free slots, decodes each from its disk, and only then deletes the same segment of the old copy. So it never holds less of the sector than before.
It does this only to a copy whose release is certified, and begins only if passing replicas have all of its segments. The new replica inherits the old one's term. A node with no free slot gives up an unused pad.

**The tests.** In the ledger, `a_copy_in_the_trash_makes_way_for_a_repair_whichever_holders_return` and `a_replaced_copy_makes_way_for_the_third_replica`.
On the node, `a_repair_takes_over_the_room_and_the_term_of_a_copy_in_the_trash` and `a_node_with_no_slot_free_gives_up_a_pad_to_take_over_its_trash`. All four fail without the fix.
On real processes, a replaced node that returned with one slot free left a sector of 24 segments at two replicas before the fix, and rebuilt it in 10 s after.
`a_copy_that_may_be_the_last_or_is_still_wanted_makes_no_way_for_a_repair` and `a_node_that_would_have_no_room_even_without_its_copy_is_dealt_no_repair` show its limits.

**The cost.** It is in version 9 of the rules, which [a running network gets only when it is restored from a backup](../docs/operations/deploy.md#upgrades).
A node with few free slots seals narrow batches, which cost up to seven times more for each segment, and decodes each segment once more. Readers are told of a released copy for longer.

## The first fix hid the last copy

**Who found it.** An independent tester, who killed both sound holders while a node was taking over its old copy's room. No release had the takeover.

**How it showed.** The gateway answered 503 for 13 of 24 files, and later for 18, although the node had every segment. The ledger recorded segments as lost, and other repairers could not get them. No bytes were destroyed, and reads by receipt still worked.

**The causes.** The ledger lists the old copy as a source, and does not list a repair until it ends. The node answered a read of the old copy only from that copy, so each segment that moved went out of sight.
The node also fetched each segment from other nodes although it had it. With those dead, it had to demand its own segments through the verifiers, so the takeover dragged on.

**The fix.** We kept the takeover, and changed only the node.

- If it cannot serve a segment from the replica that is asked for, it serves it from a later replica of the same sector. A takeover moves segments only to a later one.
  This goes by what is on the disks alone, so it holds after a restart, after the repair is called off, and through further attempts. Gateways, repairers and verifiers all make that same call, and check the bytes as before.
- Repair and healing take a segment from another of the node's own copies, if one has the right root, before they ask anyone else. So a takeover that has begun ends without its sources.

**The tests.** `a_copy_that_is_partly_taken_over_is_served_whole_through_a_restart_and_a_second_attempt` and `a_takeover_is_finished_although_every_other_holder_has_died`. Both fail without this fix.
The tester's run on real processes now reads all 24 files throughout and records no segment as lost, also when the node itself is killed half way.

**The cost.** No format, message or rule changes. A node that repairs from its own copy does the decode that a source would have done.
A node that restarts half way, once no replica is passing, does not resume the takeover. It serves the whole sector from the two parts, but the repair may then wait for room, as described below.

## The batches of a moved segment were not listed

**Who found it.** An independent tester, by reading the fix above.

`ListBatches` did not turn to the later replica as `Read` does. With the other holders gone, a rebuild had to pay for a demand to learn a moved segment's batches, and anyone but the sector's owner got an error. Both calls now share that search.
The two tests above now list each segment's batches too, and the first was seen to fail without this. It costs nothing.

The other calls that name a replica are unchanged. Readers and verifiers take a sector's roots from the ledger if a holder cannot list them. Demands and repairs fetch with `Read`.
A node that is searched names the replicas that it has. Challenges and `FetchSealed` are about one sealed copy, so no other may stand in.

## What remains

A node deletes nothing that the ledger has not released. So in two cases a kept copy still takes the only room, and the sector waits until some node offers more:

- A copy that had a seat is not released while only one replica is sound, or while its collateral is suspended. That rule [protects the last copies](bug-last-copy-released.md), and we did not weaken it.
  `a_replaced_copy_makes_way_for_the_second_replica` shows this, and is expected to fail.
- After a restore, nothing is released in the sectors from before it, since the lost history may have put more in a copy than the ledger knows.

A takeover that is given up half way while no other holder answers leaves the copy split over two ids. The ledger has the node keep the new part, and counts it as a whole sector beside the old one.
It weighs one copy at a time, and neither frees enough alone, so it deals that node no further attempt even after a holder returns. The sector can be read and copied from there, but waits for room on some node.
The same tester saw this once. We have not tried to fix it. `a_takeover_that_was_given_up_while_its_source_was_away_is_dealt_again` shows it, and is expected to fail.

The ledger forgets a released copy once all three replicas are sound, but its node deletes it only at an audit that finds them so. If another holder fails before that audit, the copy stays in the trash and off the node's offer,
and the ledger no longer knows that it could make way. An independent check saw this leave 7 of 14 sectors at two replicas, after kills and restarts alone.
The ledger could keep the record until the node says that the copy is gone, which takes a new transaction. Or the node could offer that room, but might then be dealt another sector for it. We have tried neither.
`a_copy_that_was_released_just_before_another_holder_died_makes_way_for_the_repair` shows it, and is expected to fail.

A replaced copy with an unsealed tail is forgotten once two replicas are sound, as before, so that its pads come free. It makes no way either. In each case the old copy stays on its disk, and `status` counts the repair as `without_a_place` or shows it failing.

A ledger under version 8 of the rules has none of this fix. `a_copy_in_the_trash_makes_way_for_a_repair_under_the_previous_rules` shows that, and is expected to fail.
