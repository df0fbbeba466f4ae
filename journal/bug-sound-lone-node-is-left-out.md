# A gateway left out a node whose only pad it had borrowed

**Found by** an independent tester, a model, once. With `pads = 1` and 85 s of idleness, 10 of 12 files got two regions. With two pads all got three.

**The cause.** [The gateway avoids a region's only node if it lends no pads](bug-lone-node-stops-all-uploads.md), and it did not count a pad in its own spare lane.

**The fix.** A node counts as lending pads while one of the gateway's unused or filling lanes is on it.

**The test** is `a_region_s_only_node_is_not_left_out_because_we_have_its_only_pad`.

**The cost.** If a node stops lending while it has such a lane, the gateway's two windows of patience begin only when that lane closes.
