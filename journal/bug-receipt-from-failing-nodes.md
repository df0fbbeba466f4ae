# A file got its receipt from three nodes that were all failing

**Who found it.** The project's own tests. [The gate](the-gate.md) has the first half of the fix.

**How it showed.** `put` sent an unproved file again, and the new receipt named the same three nodes.

**The cause.** The gateway only ranked such a sector last. It still used it whenever no other lane was free, as is likely just after its spare lanes have been spoilt.

**The fix.** A sector none of whose nodes is passing now counts as one with a node down. It gets no lane and no batch, and does not make the gateway ready.

**The test.** `a_file_waits_if_the_only_lane_is_on_three_nodes_that_all_fail_their_challenges`, which failed before.

**The cost.** An upload waits for a new sector in that case.

**What remains.** The gateway asks the ledger every three slots, so it learns up to that much too late. Such a file is as safe as one that was saved just before its nodes began to fail: they have synced it and answered its first challenge.
