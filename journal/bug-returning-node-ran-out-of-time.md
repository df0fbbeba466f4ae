# A node that was back in time forfeited what verifiers had not reached

**Who found it.** The project's own record [admitted it](outages.md#where-an-honest-node-can-still-lose-more).

**How it showed.** On the ledger, a node came back in time with every copy, and kept the verifiers supplied. It still forfeited the collateral on all that they had not decoded when `redeem_windows` were over. At 200 Mbit/s, that would hit a node of 12 TB that was away for over two days.

**The cause.** The time was fixed, because a node could stretch any extension to the end of a term, and that returns what is suspended.

**The fix.** Under rules 11 a suspension goes into overtime, a window at a time, while its node is not away and verifiers have yet to decode some copy that it has offered.
Overtime only puts the forfeit off. A copy that does not arrive then is forfeited at once, and so is one whose term ends, so stalling the verifiers gains nothing.

**The tests.** `a_node_that_is_back_in_time_forfeits_nothing_however_long_verifiers_take_over_its_copies`, and from the other side `a_node_that_keeps_verifiers_waiting_gets_back_only_what_it_delivers`.

**The cost.** The ledger has one more table. A node that stalls can keep its 16 places in the verifiers' backlog for longer, and its successors wait for the forfeit. If the term ends first, the owner gets it instead.

**What that left.** An honest node still forfeited a copy whose term ended in overtime, or while none of the sector's replicas passed. The ledger cannot tell the second from a loss without keeping the sector after its term.
A node whose disk was slower than the verifiers [also forfeited between two offers](bug-forfeit-between-two-offers.md).

## After the term

Under rules 12 the end of a term forfeits nothing. The sector stays, unpaid and hidden from its owner, as it already did for the decode of a repair, until what is suspended on it is settled.

| choice | why |
|---|---|
| A replica that still has its seat is redeemed by passing again, and not by a decode | That is what it must do within its term to leave the repair queue. A decode of a seated copy would be confused with that of a repair, which has the same key |
| One that was given up is dealt back, so that it can pass | A node gives up the replicas of a disk that is only unplugged |
| The sector is kept for at most `redeem_windows` | Its other holders store it for nothing, and cannot leave meanwhile. A node that offers one copy just before each window could otherwise keep that up for a year |

So a sound copy is still forfeited if verifiers have not reached it two weeks after its term. At 200 Mbit/s they decode a node of 12 TB in 12 days. An owner whose data was lost is compensated up to two weeks later than before.

The tests are `nor_does_it_although_a_term_ends_before_verifiers_have_reached_its_copy`, `a_node_that_is_back_in_time_forfeits_nothing_although_a_term_ended_while_all_were_away` and `after_a_term_each_node_that_proves_nothing_forfeits_to_the_owner_and_nobody_is_paid`.
