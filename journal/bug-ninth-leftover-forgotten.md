# What a ninth failed repair had copied was forgotten

*This page describes the code at b1aef5fb, which has since been removed.*

**Who found it.** An independent check, by reading. The test below confirmed it.

## How it showed

A sector had one holder left, with a rotten segment. Eight repairs failed after copying little, and later ones failed after copying more. Then the holder died.
The segments that only the later repairers had were recorded as lost, although their nodes still kept them.

## The cause

The ledger lists eight [leftovers of failed repairs](bug-unfinished-repair-released.md#the-last-holder-died-a-moment-later) for a sector, because every reader is told of them all. If no sound replica covered any of them, a new one was not listed, whatever it had.

## The fix

Such a leftover is listed if its node has said which segments it has, and one of those is in no other leftover after the eighth. The first eight are left out of that comparison, since a repair that timed out is listed as if it had everything.
No old leftover makes way for it, because a node's word is all that stands for either.

## The tests

In the ledger's `last_copies` tests, `a_ninth_failed_repair_is_a_source_of_what_the_first_eight_lack` and `leftovers_beyond_the_eighth_are_listed_only_for_a_further_segment` failed before the fix.

## The cost

While it has no sound replica, a sector can have about one more leftover for each of its segments, which is 32 on `production`. The rule is part of version 9.

## What remains

A ninth repair is still not listed if its node was away and never said what it has, or if another after the eighth claims the same segments and then fails to serve them. Under version 8 none is listed.
Listing them all would let the list grow for as long as repairs fail, and a new one that pushed out an old one could push out the last copy.
`a_ninth_repair_that_was_ended_while_its_node_was_away_is_a_source_when_that_returns` and `a_ninth_failed_repair_is_listed_under_the_previous_rules` show this, and are expected to fail.
