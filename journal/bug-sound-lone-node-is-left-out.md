# A gateway leaves out a node whose only pad it has borrowed

**Open. Found by** an independent tester, a model, once. With `pads = 1` and 85 s of idleness, 10 of 12 files got two regions. With two pads all got three.

**The cause,** from reading. [The gateway avoids a region's only node if it lends no pads](bug-lone-node-stops-all-uploads.md), and `planner/shunned.rs` does not count a pad in the gateway's own spare lane.

There is no test yet.
