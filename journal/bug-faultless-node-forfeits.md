# A node that had never failed forfeited its collateral

**Who found it.** An independent review of f3a18aa saw it in random histories, and we found the second way by reading the rules while looking into that.

## How it showed

In 2 of 8,000 random histories of the ledger at f3a18aa, a node that nothing had harmed forfeited collateral. Those histories were not kept, so we made new ones, with one node that always answers and is always found sound.

| rules | that node seals | histories in which it lost collateral |
|---|---|---|
| f3a18aa | only when a random step says so | 14 of 200 |
| f3a18aa | after every slot | 0 of 1,000 |
| with the fix below | after every slot | 0 of 1,100 |

So at f3a18aa it took a node that the history left with an overdue seal. The [rule that then took all its collateral](bug-unsealed-tail-forfeits.md) is gone. We cannot show that the two original histories were of this kind.

Reading the rules showed another way, which is newer than f3a18aa, and which these histories miss because their verifiers decode an offered copy at once. A replica is made around two lost segments, and one of them is found.
The replica is then replaced by a more complete one. If verifiers had yet to decode it, its collateral is suspended. Its node lost all of that if verifiers took longer than `redeem_windows`, or if the term ended first with the other segment still lost.

## The cause

A suspension did not record why it was made, so this one ended like that of a replica which had failed.

## The fix

A suspension records whether its replica was due. One that was not goes back to the node when the term ends. Nor does it run out while verifiers have yet to decode a copy that the node has offered, unless they have reached a stalemate on it.
A forger gains nothing that it would not have by keeping its seat: it must still offer its copy in time, and forfeits when that is decoded.

## The tests

`a_node_that_never_failed_does_not_pay_for_what_others_lost_when_the_term_ends` and `a_node_that_never_failed_does_not_forfeit_because_verifiers_are_slow_to_decode` both failed before the fix.
`no_history_costs_an_unharmed_node_collateral` keeps one node sound and prompt through random histories.

## The cost

One more field in a suspension, in version 8 of the rules.
