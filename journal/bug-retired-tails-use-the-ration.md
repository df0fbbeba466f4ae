# Retired tails used up a node's ration

**Who found it.** An independent review of f3a18aa found it by reading.

**How it showed.** It was found by reading. A node that came back after its replicas were replaced could refuse every upload until those copies were released.

**The cause.** The ledger lists a replaced replica's tail as still filling, and the node counted it among the seals that it owes. It will never be asked for that seal.

**The fix.** Twice a window, the node asks whether a filling segment's replica still has a seat. If not, the segment does not count against the ration, and another pad may be made in place of the one that it holds.

**The tests.** `the_tail_of_a_replaced_replica_does_not_count_against_the_ration` and `pads_that_retired_tails_hold_are_made_up_for`.

**The cost.** Two more questions to the ledger in a window, for each segment that stays filling for that long.
