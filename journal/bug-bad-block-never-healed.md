# A segment on a bad block was never healed

**Who found it.** An independent tester, a model.

**How it showed.** 4 KiB of a nearly empty disk could be neither read nor written. The replica there stayed faulty, and the node offered no room at all.

**The cause.** Healing always wrote a segment over itself. Each failure rested the whole disk for 30 s, and then the same write was tried. New segments had the same fault, since they took the lowest free slot.

**The fix.** A disk remembers the slots in which a write has failed. Healing moves such a segment if any disk has room, and no new segment takes such a slot.

**The test.** `a_segment_on_a_bad_block_is_healed_into_another_slot`.

**The cost.** The old slot keeps its room until the replica is deleted. The list is in memory, so a bad slot can cost one more failed write and one more rest after each start.
