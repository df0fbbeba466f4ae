# One node that is alone in its region can stop all uploads

This bug is open.

**Who found it.** An independent tester, a model.

**How it showed.** Of five nodes in three regions, the one that was alone in its region had `pads = 0`, or could not be reached from the gateway. No upload succeeded, although the other four were sound.

**The cause.** `pick_nodes` insists on a third region whenever one has room, even if no node there has a pad, and a payer cannot say whom it fails to reach.

**What a fix needs.** New rules: settle for three operators once a region has had no pad for a while, and let a payer name a few nodes to avoid. The second must not let a payer choose its nodes.
Having such a node offer no room was rejected. It would then get no repairs either, and it may be the only place for a third replica.

**The test.** `new_sectors_avoid_a_region_that_has_no_pads` and `a_payer_that_cannot_reach_a_region_s_only_node_gets_a_sector_without_it` are expected to fail.
