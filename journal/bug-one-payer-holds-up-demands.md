# A payer with a hundred open demands made others' fail

**How it showed.** By reading, and then in a test of a verifier's schedule.

**The cause.** A verifier began demands oldest first, ten a second and sixteen at once, and kept only the latest 32 segments for collection. One payer could fill all three.

**The fix.** Requesters take turns, and one of them has at most half of the reads that are under way. When too many segments wait, the oldest of whoever has the most is dropped.
Many keys still get many turns, but each needs a sector of its own, and the fee doubles with every 256 open demands.

**The tests.** `a_payer_with_a_hundred_demands_does_not_hold_up_anothers`, and `a_parcel_goes_once_to_its_owner_unless_it_is_crowded_out`.

**The cost.** A gateway that is the only requester has eight demands read at once by each verifier, and not sixteen.
