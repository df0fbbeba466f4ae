# `rm` at an old shard marks the new shard's receipts

**Open. Found by** an independent tester, a model. With `--tenant`, a folder of receipts ignores which gateway answers, and merges both by version number.

An attempt at a fix is in [an unfinished change](unfinished-fixes.md), `commands.diff`.
