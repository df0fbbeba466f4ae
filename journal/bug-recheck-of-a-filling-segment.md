# Rot in a filling segment cost two windows

**Who found it.** An independent tester, a model.

**How it showed.** Under a stream of small uploads, a node's masked batches rotted. It reported that and healed them within a second, and yet it failed the next window too.

**The cause.** A report of damage starts a recheck, which copies the segment's data root. The lane's last batches then changed that root, so verifiers refused the node's right bytes.

**The fix.** The node freezes the lane and waits for it to close before it reports. The report would have frozen it anyway.

**The test.** `a_filling_segment_s_lane_is_closed_before_its_damage_is_reported`.

**The cost.** Healing starts as much later as the lane takes to close.

**A slow lane.** The node waits 10 s at most, so a lane that was slower to close, such as a stranded one, could still cause this. Under rules 11 the ledger does not recheck a segment that may grow, and starts the recheck when its lane closes.
`a_segment_is_not_rechecked_while_its_lane_is_open` shows that.
