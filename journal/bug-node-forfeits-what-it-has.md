# An honest node forfeited copies that it still had, or could have healed

**Who found it.** An independent review of f3a18aa found both cases.

**How it showed.** A node offered a retired tail for redemption while the disk with that tail was unplugged. A copy is judged only once, so it lost the collateral.
Another, whose `capacity_bytes` had been lowered, gave up a replica for lack of room while unused pads took most of the disk.

**The causes.** Redemption went by the list of batches in memory, which outlives the disk. Pads were limited to a quarter of the disk only when they were made.

**The fix.** A copy is offered only if each sealed segment's disk is in its place at that moment, and each masked segment can be unmasked.
A replica that would fit without some unused pads has those withdrawn.

**The tests.** `a_tail_is_not_offered_for_redemption_until_its_disk_is_back` and `a_node_whose_disk_is_made_smaller_gives_up_pads_and_not_its_replica`.

**The cost.** A retired tail is read once more before it is offered.
