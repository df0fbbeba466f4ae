# A sector counts as under-replicated after its node has passed again

**Who found it.** The project's own check of its promises, once, in `production` with seed 58561653.

**How it showed.** A node was down for seconds. `status` counted a sector as under-replicated for the remaining 13 minutes of the run.

**The cause.** `record_pass` clears a replica only at the sweep of a window in which it has no strike. But `under_replicated` is defined by each replica's latest challenge.

**The fix.** Under rules 11 the ledger notes that a replica has missed only by its node's silence, and counts it as passing again from its next good opening. Repair, deletion and `audit` still wait for the sweep of a later window.

Our first fix counted every replica by its latest opening. But a replica that has lost a tenth of its bytes passes most openings, so the count would have hidden it most of the time, and the alert would never have lasted long enough to fire. A replica that has failed an opening therefore still counts until it passes a later window.

**The test.** `a_sector_is_not_under_replicated_once_its_node_passes_again`.

**The cost.** For the rest of that window, `status` can count no sector while it still warns that a node missed a challenge.
