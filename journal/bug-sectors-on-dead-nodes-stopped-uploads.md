# Empty sectors on dead nodes stopped every upload

**Who found it.** One of the project's own tests found it, and the record does not say who ran it.

**How it showed.** A test stopped three nodes and started three others. In three runs of six on a loaded machine, the gateway then saved nothing more, although the new nodes were active and had pads.

**The cause.** Until the ledger noticed the outage, it placed new sectors on the dead nodes, and the gateway opened its limit of 24. Nobody challenges an empty sector, so the ledger did not close them.
The gateway drops such sectors, but not while half or more of the nodes that it knows are down, since the fault is then likely its own. It knows only the nodes of its open sectors, so that never changed.

**The fix.** If the gateway is at its limit and every sector has had a node down for a whole window, it drops the empty ones and draws again.

**The test** is `empty_sectors_on_dead_nodes_make_way_after_a_window_even_if_most_nodes_are_down`.

**The cost.** A gateway that is cut off from the nodes but not from the verifiers pays the fees of its idle sectors once in each window.
