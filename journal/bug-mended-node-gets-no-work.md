# A node that once could not serve was never given work again

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A node's reads failed until all its replicas had been replaced. After it was mended, sectors that had no other place stayed short for good.

**The cause.** Only serving a read cleared its count of failures, and it had no replica left to read.

**The fix.** A node that answers slots and has no replica left to serve is put one failure short of the limit. It can be given work, and one more failed read shuts it out again.

**The test.** `a_node_that_once_could_not_serve_gets_work_again_when_it_is_mended` failed before the fix.

**The cost.** A node that is still broken gets a few replicas again, which are then replaced at its expense. This is part of version 8 of the rules.
