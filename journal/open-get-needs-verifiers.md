# `get` cannot update a folder without verifiers

**Open. Found by** an independent tester, a model. This is a regression. `get` now asks whether the local file's receipt has ended, since the file would then be the last copy, and takes no answer for yes. We keep that fix, since it prevents a loss.

An attempt at a fix is in [an unfinished change](unfinished-fixes.md), `commands.diff`.
