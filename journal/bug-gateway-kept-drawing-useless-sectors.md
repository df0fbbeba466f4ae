# A gateway kept some useless sectors, and kept paying for others

**Found by** an independent tester, a model, from reading. The planner's tests on virtual time confirmed both halves.

**How it showed.** A sector with data and an unused lane was kept although the gateway could not reach one of its nodes. The lane paid rent, and pinned the pads of two sound nodes.
And on three nodes, one of which had lent all its pads to others, an idle gateway paid for 24 sectors in every window.
Another tester showed that a gateway with 24 sectors of data, all on one node that it then lost, saved nothing for a window. It now resumes in 18 s.

**The cause.** Sectors with a useless node were dropped all together, once a window, and only if there was no other kind. Nothing noticed that the new ones were no better.

**The fix.** An unused lane goes with its sector once a node has been silent for three proof deadlines (10 s at least), provided that another of its nodes answers.
When the gateway has as many sectors as it may, one with a useless node makes way at a time. After 24 draws in a row with a node that it had asked to be left out, it pauses between them. The pause doubles up to a window, but is at most 10 s while uploads come.

**The tests** are `a_lane_on_a_node_that_only_the_gateway_cannot_reach_gives_its_pads_back` and `an_idle_gateway_soon_stops_paying_for_sectors_that_are_no_better_than_those_it_has`. The second counted 72 fees in three windows, and now allows 3. `sectors_with_data_make_way_as_soon_as_a_node_of_them_all_is_out_of_reach` covers the third case.

**The cost.** A node's outage of that length costs the gateway the sectors of its unused lanes there. An idle gateway may take a window to find a node that has newly joined.

**What remains.** Until a silent node has been named, the gateway still replaces its empty sectors as fast as the ledger draws them.
