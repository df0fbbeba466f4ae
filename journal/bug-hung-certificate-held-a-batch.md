# A node that was slow to keep a certificate held its batch

**Found by** an independent tester, a model, from reading. The planner's test on virtual time confirmed it.

**How it showed.** If one node's sync of [the certificate](bug-certificate-was-not-on-the-nodes.md) hung while it still answered probes, the receipt waited 10 s. A node that kept answering `Busy` had no deadline at all.

**The cause.** The planner timed every step of a batch except this one.

**The fix.** It now hears from each node. One that takes three times as long as the quickest, and a second more, is late, and the batch also goes to a lane without it. After 10 s the lane is frozen, whatever the node says.

**The test** is `a_node_that_is_slow_to_keep_a_certificate_holds_up_no_batch_for_long`.

**The cost.** The gateway pays twice for a batch whose node stalls for over a second in that sync, if it has a lane without that node. Each batch takes the planner's lock three more times.
