# An evicted node was let go while it held the only copy

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A sector was repaired around a segment that only an offline node had, and the treasury evicted that node. When it came back and redeemed its collateral, the ledger let it go,
so nobody could ask it for the segment again.

**The cause.** A leaving node was held by its seats, its suspended collateral and the copies that it had handed over, but not by other retired copies.

**The fix.** Leaving has two steps. A node that owes nothing gets its stake, its earnings and its place in its operator's quota back. It remains a member until its last retired copy is released.
A copy that was handed over holds the stake only until its replacement is decoded, and no longer for as long as some segment of the sector is lost.

**The tests.** `a_lost_segment_is_restored_from_an_evicted_node_that_comes_back` and `an_evicted_node_gets_its_stake_and_its_place_back_while_its_copy_is_still_wanted` failed before the fix.
The random histories check after every block that no holder's node has left.

**The cost.** A node that is dead for good stays in `status`, as leaving, for as long as a damaged sector may need its copy. This is part of version 8 of the rules.
