# A gateway blamed three nodes for its own late relay

**Who found it.** An independent reader of the code, a model.

**How it showed.** Only in the planner's simulation. If a batch's typical time was over a deadline when nodes came to need the relay, every batch missed its first challenge, and its nodes were shunned.

**The cause.** The relay waits for that typical time, and relayed batches do not change it.

**The fix.** A missed challenge cuts the wait to half a deadline, and counts against the nodes only if the wait was no longer than that.
A fixed cap was rejected, since a network that is merely slow would then carry every batch twice.

**The test.** `a_gateway_whose_relay_came_too_late_relays_sooner`.

**The cost.** On a slow network, a few batches after each missed challenge are relayed in vain.
