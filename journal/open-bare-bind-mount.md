# A node takes a bare bind mount for an empty disk

**Open. Found by** an independent tester, a model. With all three nodes so hit, a put got 200, and could not be read once the mounts were back. The check of mounts goes only by the device, and a running node may claim an empty folder.

An attempt at a fix is in [an unfinished change](unfinished-fixes.md), `node.diff`.
