# Verifiers with old journals take themselves for a fork

**Open. Found by** the check of the promises. In `journals` (seed 41156784), two verifiers exited again and again. They took blocks from the mark's own run as proof that the ledger had gone on without their votes.

An attempt at a fix is in [an unfinished change](unfinished-fixes.md), `lanes.diff`.
