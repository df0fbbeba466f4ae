# A payer with a hundred open demands made others' fail

**Who found it.** [The third review](third-review.md#left-open-the-worst-first), an independent one, found it, and an independent review of f3a18aa raised it again.

**How it showed.** By reading, and then in a test of a verifier's schedule.

**The cause.** A verifier began demands oldest first, ten a second and sixteen at once, and kept only the latest 32 segments for collection. One payer could fill all three.

**The fix.** Requesters take turns, and one of them has at most half of the reads that are under way. When too many segments wait, the oldest of whoever has the most is dropped.

**The tests.** `a_payer_with_a_hundred_demands_does_not_hold_up_anothers`, and `a_parcel_goes_once_to_its_owner_unless_it_is_crowded_out`.

**The cost.** A gateway that is the only requester has eight demands read at once by each verifier, and not sixteen.

**What remains.** Many keys get many turns. About a hundred, each with a sector and an open demand, delay another payer's demand past a gateway's patience of 10 s, and 32 can push a segment out before it is collected.
The demand keeps its place, and the read gets an error and can be tried again. It matters only for a file whose three nodes all refuse the gateway.
A verifier cannot tell one payer with a hundred keys from a hundred payers, so no order of turns helps. Only the price does: each demand costs a fee, which doubles with every 256 that are open.
`a_payer_with_a_hundred_keys_does_not_hold_up_anothers_demand` shows it, and is expected to fail.
