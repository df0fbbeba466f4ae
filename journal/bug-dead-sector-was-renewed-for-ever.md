# A rescued file kept its dead sector for ever

**Who found it.** An independent tester, a model.

**How it showed.** A file's three holders died and were evicted, and the gateway saved it again from a node that had left. The old sector was renewed with the file, so every later rebuild was incomplete.

**The cause.** Every place that a receipt may name is renewed unless it is known to be lost, and absence alone never shows that.

**The fix.** A file's other place is no longer renewed once every holder there is silent and is leaving or has left, provided that the copy on which the file rests passes its challenges. Nodes that are only away still keep it.

**The test** is `a_second_place_is_renewed_while_its_nodes_are_away_but_not_once_all_are_evicted`.

**The cost.** If an evicted node returns after that sector's term, a receipt that names only that sector does not read the file. The lab needs a new one from its gateway.

**What remains.** Dead nodes that nobody evicts still keep the sector renewed. Nothing tells them from nodes that are away, and ending the sector would break receipts that read again once those return. So that is a limit, and each such renewal raises the alert `SilentSectorIsRenewed`. The test is `a_place_whose_nodes_are_silent_and_not_evicted_is_renewed_with_an_alert`.

The tester's script no longer reaches this fix. Under rules 11 the node that has left [offers its copy](bug-departed-node-was-no-source.md), so the sector is repaired and the gateway rescues nothing. When the script waits for that repair instead, the later rebuild is complete.
