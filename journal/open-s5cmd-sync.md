# s5cmd still empties a folder after a refusal

**Open. Found by** an independent tester, a model. As installed, `s5cmd sync --delete` emptied 12 of 12 folders after about ten minutes of 503, also with `--exit-on-error`. The earlier fix's test passes only because it switches retries off. The unfinished change only removes that fix, and makes the test an expected failure.

An attempt at a fix is in [an unfinished change](unfinished-fixes.md), `commands.diff`.
