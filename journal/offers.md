# The ledger guessed what was on nodes' disks

## The problem

Four tests were expected to fail, and they had one cause. The ledger kept a list of copies that had no seat, and filled it by inference. A repair that timed out was listed as if it had every segment.
The list had to be bounded, so rules chose which of eight such *leftovers* to forget. Other rules moved copies between three kinds, to make way for a repair that had no room. Each guess was wrong in some case:

| what happened | test |
|---|---|
| [A ninth failed repair was forgotten](bug-ninth-leftover-forgotten.md), although it had the only copy | `a_ninth_repair_that_was_ended_while_its_node_was_away_is_a_source_when_that_returns` |
| [A replaced copy kept the only room](bug-old-copy-kept-the-only-room.md) from the second replica | `a_replaced_copy_makes_way_for_the_second_replica` |
| So did a copy that the ledger had forgotten, and that its node had not yet deleted | `a_copy_that_was_released_just_before_another_holder_died_makes_way_for_the_repair` |
| So did one that was split over two replica numbers | `a_takeover_that_was_given_up_while_its_source_was_away_is_dealt_again` |

## The decision

The node knows what it has, and verifiers can check it. So the ledger records nothing of a failed repair. Any unlisted copy of a degraded sector is on standby: it is not released, and its node offers its segments.
Verifiers read them all, and the ledger lists what passed. A repair with no place goes to a node whose listed segments take the room. [The rules](../docs/design/protocol.md#repair) have the details.

All four tests now pass. Their nodes had to learn to offer, as real ones do. Two of the three kinds of copy, and the rules that ranked and demoted them, are gone.

| question | options | why |
|---|---|---|
| When may an unlisted copy be deleted? | **Only while its sector is not degraded.** Or release it at once and for good, and rely on the node's trash | With the second, one bug in the node could delete a last copy. The price is that a release is no longer final: a copy that has not been deleted yet can be wanted again |
| Under which number is an offer listed? | **A new one.** Or the copy's own | The ledger no longer knows whose that number was, so a liar could take an honest node's. A new number also joins a copy that is split over two |
| How much do verifiers read? | **Every segment.** Or a sample | A sample lists a claim, which is what went wrong before. A whole sector is 256 MB on `production`, and only degraded sectors that have an unlisted copy cost that |
| A new kind of inspection? | **No, a recheck of several segments** | Rechecks already have a quota, a pace and a way out of a stalemate, and the votes stay as they are |
| Must a copy be released before it is resealed in place? | **No** | The node deletes an old segment only after the new one has decoded to the same data, so it never holds less. Waiting for a release is what kept the second replica out |

The random histories used to allow a copy to be forgotten once there were eight, and a leftover to be released with no sound replica. They now require, after every block,
that no copy of a sector is released unless two decoded, passing replicas have all of it.

On real processes there are `a_sector_is_rebuilt_from_a_repair_that_was_refused_before_its_last_holder_died`, `a_full_node_reseals_its_replaced_copy_in_place_as_the_second_replica`
and `a_full_node_offers_a_copy_that_the_ledger_has_dropped_and_reseals_it_as_the_third`. With the binary of b1aef5fb, the last two wait in vain for the new replica.

## The cost

- A repair that timed out becomes a source up to a window later than before, plus the time for verifiers to read it. One that its node abandons is offered at once.
- While a sector has a lost segment, every unlisted copy of it is kept, even one that lacks that segment too. The ledger cannot know, and the node does not act on its own word.
- A node that has left the network is no longer asked anything, so it cannot offer. A leftover used to keep an evicted node a member. Now only a listed copy or suspended collateral does.
- A node of the previous release makes no offers.

## One type deletes

Three files on a node deleted data, and one of them said that it alone did. All those checks are now in `Reclaimer`. The store's and the masked store's deleting methods take a permit that only its module makes.
An audit asks the ledger, and passes the answers and an inventory to `reconcile`, a pure function that returns what to heal, keep, put on standby or release. Its answers come from f+1 verifiers, so `Reclaimer` takes none of them on trust.
