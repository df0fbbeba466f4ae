# A rescued file keeps its dead sector

**Open. Found by** an independent tester, a model. Absence never makes a segment lost, so the sector counts as a failing copy, and is renewed with the file.

An attempt at a fix is in [an unfinished change](unfinished-fixes.md), `lanes.diff`.
