# A file got its receipt from three nodes that were all failing

**Who found it.** The project's own tests. [The gate](the-gate.md) has the first half of the fix.

**How it showed.** `put` sent an unproved file again, and the new receipt named the same three nodes.

**The cause.** The gateway only ranked such a sector last. It still used it whenever no other lane was free, as is likely just after its spare lanes have been spoilt.

**The fix.** A sector none of whose nodes is passing now counts as one with a node down. It gets no lane and no batch, and does not make the gateway ready.
But the gateway asks the ledger only every three slots. So verifiers, who have the ledger at hand, now lock no batch while it shows all three nodes as absent. Having the gateway ask before each answer was rejected, since it adds a round trip.

**The tests.** `a_file_waits_if_the_only_lane_is_on_three_nodes_that_all_fail_their_challenges` and `a_batch_waits_while_the_ledger_shows_all_three_of_its_nodes_failing`.

**The cost.** An upload waits for a new sector in that case.

**What remains.** The ledger may mark the nodes just after a batch is locked. Such a file is as safe as one that was saved just before its nodes began to fail: they have synced it and answered its first challenge.
