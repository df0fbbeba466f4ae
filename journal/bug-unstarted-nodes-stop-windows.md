# Nodes that were registered and never started stopped every window

**Who found it.** An independent check, by reading.

## How it showed

Three nodes were running, and ten more were registered before any slot had asked them. None of the ten was started. No slot counted again, so nothing was paid, judged or repaired, and the treasury could not evict them.

It takes an admitted operator, or several, with quota for over three times as many nodes as are present. It needs no malice: a script that registers a batch of nodes does it, if they are started later or their address is wrong.
So does a new network of which under a quarter is started. Starting enough of the nodes ended it.

## The cause

A node is present from its registration. Verifiers suspect an outage when under a quarter of the present nodes reply, and then call the others unheard. An unheard node stays present, so every later slot went the same way.

## The fix

A *newcomer* is a node that holds nothing and joined in this window or the last. An unheard newcomer now becomes absent, if the verifiers heard some of the present nodes but not most, and among them a quarter of those that are not newcomers.
The next slots count and find it silent, so it can be evicted after a window. It is present again as soon as it answers one slot.

The condition keeps an outage an outage: if the older nodes go unheard, nobody is written off, however many newcomers reply. A cheater gains nothing, since a newcomer holds nothing to hide.

## The tests

`nodes_that_are_registered_and_never_started_stop_no_window_and_can_be_evicted` and two more of the ledger's `newcomers` tests failed before the fix, and so did `windows_close_although_most_nodes_were_registered_and_never_started` on real processes.
`an_outage_that_spares_only_a_few_newcomers_is_still_an_outage` tries the other side.

## The cost

A few slots are still drawn again. An empty node that is in its first two windows, and that a verifiers' outage cuts off, is absent until it is heard.

The rule is part of version 9, so a ledger under version 8 keeps the bug: start nodes there before registering many.
`nodes_that_are_never_started_stop_no_window_under_the_previous_rules` shows that, and is expected to fail. And if over three quarters of the nodes fall silent together later on, [that is still taken for an outage](limits-of-verdicts.md).
