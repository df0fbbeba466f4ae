# A write-only key's repeat replaced a file during a stall

**Who found it.** An independent tester, a model.

**How it showed.** With the nodes paused for 10 s, a repeated put made a new version without the owner's tags and hold, at the full price.

**The cause.** A read that timed out was taken for a loss.

**The fix.** Only the ledger's word now counts as a loss. A file that it shows as kept, but that cannot be read, gives 503. Answering 200 would have vouched for a file that may be lost.

Nothing tells a loss from an outage in which all three nodes fail a challenge. So the file is then saved again only if its tags and lock are as it was saved, which the write's turn checks. Otherwise the repeat gets 503.
We rejected carrying the owner's tags and hold into the new version: the key would tie up credit, and its next repeat would no longer match.

**The tests** are `a_write_only_key_s_repeat_replaces_no_file_whose_nodes_are_only_stalled` and `a_write_only_key_s_repeat_drops_no_tags_although_the_file_s_nodes_have_failed`.

**The cost.** A file that is really lost can be sent again only once its nodes have failed a challenge, and under a new name if its tags or lock have changed. A file that is saved again in a long outage is charged again.
