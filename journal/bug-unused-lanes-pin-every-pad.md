# A gateway's own unused lanes held every pad, and a large file got SlowDown

**Who found it.** The project's own tests. `repair_goes_on_when_one_target_dies_midway_and_the_other_restarts` got 503 for its first upload now and then.

**How it showed.** We ran that upload on 5031f425, with three networks on four cores. Five of six got `SlowDown` after about 160 s.

**A wrong guess.** The seal of that test takes 1 s, and a node has 1.5 s for it. Nodes did log that they lent no pads, so the failure had been put down to crowded cores.
But their metrics showed that this passed within seconds. For the rest of the time each node could seal one segment, owed none, and had lent both its pads. The network was idle.

**The cause.** A slow node has two pads, and shows only as many free as it could seal. The gateway opened a second spare lane even on nodes that showed none, and counted that lane as part of the reserve for small files.
A lane left the reserve only once its nodes showed a free pad. With both pads in such lanes they never did, so a large file waited for `append_ticks` slots and was refused.

**The fix.** No lane is opened on a node that shows no free pad. And a node with too few pads for a reserve keeps no lane reserved, which matters when several gateways hold all its pads.

We first released a lane as soon as the free pads alone made up the reserve. A heavy tenant then took both spare lanes at once, and another tenant's p99 in the planner's model rose from 64 to 137 ms.

**The tests.** `a_large_file_does_not_wait_for_pads_that_our_own_unused_lanes_pin` and `a_large_file_gets_a_reserved_lane_once_other_gateways_have_long_held_all_other_pads`. Both failed before.

**The cost.** None that the planner's tests of speed show.
