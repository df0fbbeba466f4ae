# After most nodes had been away, one dead node could stop every window

**Who found it.** The project's own simulation found it, and the record does not say who ran it.

**How it showed.** In the simulation with `--gang`, about one seed in a hundred never recovered after the storm: no slot counted, no seal was checked and nothing was repaired.

**The cause.** Verifiers call the roll of the nodes that the ledger believes present. When most nodes had been silent for a slot, only one or two were left on it. If those died or were slow, every roll call looked like an outage,
so the dead node was reported as unheard and no slot counted. The other nodes were back and answering, but only a slot that counted could make them present again, and only one that was no outage could make the dead node absent.

**The fix.** A node is present again as soon as f+1 verifiers have its whole proof in time, whether or not that slot counts. It still passes nothing by such a slot. Roll calls then reach it, and the dead node is found silent.

**The tests.** `nodes_that_return_are_present_again_although_the_slot_does_not_count` in the ledger's `rules` tests, and four seeds in `the_seeds_that_once_found_a_bug_keep_every_promise`, which failed before the fix.

**The cost.** None, beyond version 8 of the rules.

On a whole network, `outages::the_network_goes_on_when_absent_nodes_return_after_all_the_present_ones_have_died` shows the same halt.
