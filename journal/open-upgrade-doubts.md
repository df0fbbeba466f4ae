# An upgrade from 0.1 closes public buckets

**Open. Found by** an independent tester, a model. The migration sets `served_in` to 0, so a live catalogue is taken for an old backup.

An attempt at a fix is in [an unfinished change](unfinished-fixes.md), `gateway.diff`.
