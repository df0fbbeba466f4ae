# A returning node forfeited between two offers

**Found by** an independent tester, a model, who attacked [overtime](bug-returning-node-ran-out-of-time.md).

**How it shows.** A node was back within a window with every copy sound, stayed up, and redeemed steadily in overtime. At the start of one window it forfeited all the rest, two thirds of what had been suspended. Each of its reads took 120 ms. With a quick disk it forfeited nothing.

**The cause,** by reading. The ledger puts a forfeit off only if one of the node's copies is with the verifiers in that very slot. A node reads its next eight copies through before it offers them, so verifiers run out of work if its disk is slower than they are.
Release 0.2 forfeited those copies in any case.

**The fix.** Under rules 12 the ledger also waits if the node has redeemed a copy in this window or the last. Each copy is redeemed once, so no node can keep that up for ever.
The node alone cannot close the gap, short of offering copies that it has not read, and a rotten one [holds up the others](bug-rotten-copies-forfeited-sound-ones.md).

**The cost.** A node that has lost half of its copies can put off their forfeits by redeeming the others slowly. It could already do that by keeping the verifiers waiting, and it gets nothing back by it.

**The tests** are `nor_does_it_although_verifiers_have_finished_one_offer_before_it_has_read_the_next` and `a_node_that_stops_redeeming_in_overtime_forfeits_the_rest_within_two_windows`.
