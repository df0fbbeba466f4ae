# A sector counts as under-replicated after its node has passed again

This bug is open.

**Who found it.** The project's own check of its promises, once, in `production` with seed 58561653.

**How it showed.** A node was down for seconds. `status` counted a sector as under-replicated for the remaining 13 minutes of the run.

**The cause.** `record_pass` clears a replica only at the sweep of a window in which it has no strike. But `under_replicated` is defined by each replica's latest challenge.

**What a fix needs.** The count is part of the ledger's state, so it takes new rules to count a recovering replica as passing there. Deleting old copies and ranking repairs must go on using the stricter meaning.

**The test.** `a_sector_is_not_under_replicated_once_its_node_passes_again` is expected to fail.
