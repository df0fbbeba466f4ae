# A payer with a hundred open demands made others' fail

**Who found it.** [The third review](third-review.md#left-open-the-worst-first), an independent one, found it, and an independent review of f3a18aa raised it again.

**How it showed.** By reading, and then in a test of a verifier's schedule.

**The cause.** A verifier began demands oldest first, ten a second and sixteen at once, and kept only the latest 32 segments for collection. One payer could fill all three.

**The fix.** Requesters take turns, and one of them has at most half of the reads that are under way. When too many segments wait, the oldest of whoever has the most is dropped.

**The tests.** `a_payer_with_a_hundred_demands_does_not_hold_up_anothers`, and `a_parcel_goes_once_to_its_owner_unless_it_is_crowded_out`.

**The cost.** A gateway that is the only requester has eight demands read at once by each verifier, and not sixteen.

## A hundred keys

Many keys still got many turns. About a hundred, each with a sector on a node that hung, delayed another payer's demand past a gateway's patience of 10 s, and 32 could push a segment out before it was collected.
We had concluded that no order of turns could help, since a verifier cannot tell one payer with a hundred keys from a hundred payers. That was wrong twice over.

| cause | fix |
|---|---|
| A turn went to each key, and keys are free | Requesters get turns, and room for uncollected segments, by their **weight**: an owner's part of all the paid segments, or a node's part of all the nodes. Splitting a key does not change the sum |
| Sixteen nodes that hung held all the room until their calls timed out | As with pads, a node that keeps a demand waiting for a deadline, and at least 2 s, is slow. Slow nodes share half of the room, and their reads beyond that are broken off when another demand waits |

| other weights | why not |
|---|---|
| the key's balance | It is not spent, so it can be moved to whichever key is asking. A gateway that has prepaid its storage may have little left |
| a table of each owner's segments in the ledger | It would change the stored state, and every rule that grows or ends a sector. The order needs no agreement, so each verifier counts for itself: once a slot, or less often if that would take over a hundredth of a core, and at least once a window |

`a_payer_with_a_hundred_keys_does_not_hold_up_anothers_demand` was expected to fail, and passes unchanged by the second fix. `a_hundred_keys_get_no_more_turns_than_the_storage_that_they_pay_for` and `many_light_keys_do_not_crowd_out_a_heavier_owners_parcel` hold the first.

**The limit.** A payer gets its part of the turns and no more. One that pays for less than each of a hundred others that are all demanding waits behind them, and its read may have to be tried again. The time that a count takes on a ledger of full size was not measured.
