# A node that was back in time forfeited what verifiers had not reached

**Who found it.** The project's own record [admitted it](outages.md#where-an-honest-node-can-still-lose-more).

**How it showed.** On the ledger, a node came back in time with every copy, and kept the verifiers supplied. It still forfeited the collateral on all that they had not decoded when `redeem_windows` were over. At 200 Mbit/s, that would hit a node of 12 TB that was away for over two days.

**The cause.** The time was fixed, because a node could stretch any extension to the end of a term, and that returns what is suspended.

**The fix.** Under rules 11 a suspension goes into overtime, a window at a time, while its node is not away and verifiers have yet to decode some copy that it has offered.
Overtime only puts the forfeit off. A copy that does not arrive then is forfeited at once, and so is one whose term ends, so stalling the verifiers gains nothing.

**The tests.** `a_node_that_is_back_in_time_forfeits_nothing_however_long_verifiers_take_over_its_copies`, and from the other side `a_node_that_keeps_verifiers_waiting_gets_back_only_what_it_delivers`.

**The cost.** The ledger has one more table. A node that stalls can keep its 16 places in the verifiers' backlog for longer, and its successors wait for the forfeit. If the term ends first, the owner gets it instead.

**What remains.** An honest node still forfeits a copy whose term ends in overtime, or while none of the sector's replicas passes. The ledger cannot tell the second from a loss without keeping the sector after its term.
We did not try that: a sector that outlives its term changes refunds, deletion and what `Locate` answers, and there was no time to test it.
Both have a test that is expected to fail: `nor_does_it_although_a_term_ends_before_verifiers_have_reached_its_copy` and `a_node_that_is_back_in_time_forfeits_nothing_although_a_term_ended_while_all_were_away`.
A node whose disk is slower than the verifiers [can also forfeit between two offers](bug-forfeit-between-two-offers.md).
The second test at first showed no forfeit, because it stopped a window before the term ended.
