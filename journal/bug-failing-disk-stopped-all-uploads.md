# One failing disk stopped every upload

**Who found it.** An independent tester, a model.

**How it showed.** Every sync failed on a node that was alone in one of three regions. No upload succeeded, although four other nodes were sound.

**The cause.** Only a failed write of a sealed segment took a disk out of use, and a failed batch did not. So the node went on offering room, and the ledger put it in every new sector, for its region's sake.

**The fix.** Every write of a batch, a pad or a segment passes its disk's gate, which notes a failure. The node then tries a test write once a slot, and treats the disk as read-only until one passes.
While the first disk is read-only or absent, the node offers no room on any disk, since every batch needs the first. Resting the disk for 30 s after each failed batch was rejected: with three nodes, one passing error would stop uploads for that long.

**The test.** `uploads_avoid_a_node_that_cannot_sync_although_it_is_alone_in_its_region`.

**The cost.** Such a node gets no repairs either, although its other disks could take them.

**What remains.** If only the gateway's link to such a node is cut, the node cannot know, and uploads still stop. That needs a change of the ledger's rules for placement.
