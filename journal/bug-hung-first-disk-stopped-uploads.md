# A node whose syncs hung went on offering room

**Who found it.** An independent tester, a model.

**How it showed.** Syncs hung on the first disk of a node that was alone in one of three regions. No upload succeeded anywhere.

**The cause.** A disk counted as unwritable only once a write had failed, and these never ended.

**The fix.** The disk's gate knows which writes are under way. If one lasts over 30 s, the disk counts as read-only until it ends, so the node offers no room and no pads.
Giving each such write a thread and a timeout was rejected, since it would copy every batch on the way to its receipt.

**The test.** `uploads_avoid_such_a_node_if_its_writes_hang`.

**The cost.** Uploads that need that node still wait for those 30 s.
