# Two failures behind nginx

**Open. Found by** an independent tester, a model. `put` opens more connections than Debian's nginx allows, and takes its 500 as final: 243 of 1,500 files failed. And a 503 never takes a gateway out of nginx, while `get` does not retry.

An attempt at a fix is in [an unfinished change](unfinished-fixes.md), `commands.diff`.
