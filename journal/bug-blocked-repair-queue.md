# Repairs that had no place hid the rest of the queue

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** With 3,000 replicas due, of which half had nowhere to go, 476 of the other 1,500 were never dealt, although a node with room was idle.

**The cause.** Each slot looked at only the first 1,024 replicas in the queue, and those without a place stayed there.

**The fix.** The front of the queue is still dealt first. If some of it has no place and nodes are still idle, the slot also deals the next 1,024 from a position that moves round the rest of the queue.
A flood in which everything has a place keeps its order.

**The test.** `replicas_without_a_place_do_not_hide_the_rest_of_a_long_queue` failed before the fix.

**The cost.** Such a slot looks at twice as many replicas. This is part of version 8 of the rules.
