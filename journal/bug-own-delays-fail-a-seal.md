# A verifier's own delays failed an honest seal, and a few nodes held up every receipt

**Who found it.** An independent review of f3a18aa showed both, and [an independent check of tails](attacking-tails.md#left-open-the-worst-first) had already found the nodes that hold up receipts.

**How it showed.** On virtual time, after one dropped call, a seal's check was given up while its segments only waited for the verifier's own decodes, or for room behind six slow nodes.
And sixteen nodes that hung, or eight with large batches, kept every other batch from being checked until their calls timed out.

**Cause.** After any failure, all the time that passed counted against the node. And nodes that were known to be slow could start checks in only half of the room, but kept whatever they had taken before that was known.

**Fix.** A node is charged for the time in which we wait for its replies, and for the pauses between tries. A pause of one of its failed checks also counts for those that wait behind it, or a node that fails at once would gain time by having many.
When checks of batches or pads fill the room and another node's is waiting, those of slow nodes beyond half of the room are broken off, and made again later.
Nodes also take turns, so each that hangs gets one place before any gets eight, and many are seen to be slow at once.

**Tests.** In the verifier's `inspections` tests: `one_dropped_call_does_not_make_our_own_decodes_count_against_a_seal`, `six_slow_nodes_cannot_fail_the_seal_of_a_node_that_was_briefly_away`,
`a_few_nodes_that_hang_hold_up_no_receipt_for_longer_than_it_takes_to_see_that`, and from the other side `a_node_that_fails_every_call_at_once_is_given_up_after_half_a_window`.
`a_hundred_nodes_that_hang_hold_up_a_receipt_no_longer_than_sixteen_do` failed before nodes took turns.

**Cost.** A check that is broken off is fetched again from its start.

**What remained.** It takes a deadline, and at least 2 s, to see that a node is slow, and only so many checks fit in memory. So each further 64 hanging nodes, or 16 with batches of 16 MiB, can delay receipts by that much, once in a window.
That went with [the full check of batches](sampled-masked-copies.md), as did the tests of batches named here. A receipt now waits only for its own three nodes.
