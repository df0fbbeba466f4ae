# A write-only key's repeat replaced a file during a stall

**Who found it.** An independent tester, a model.

**How it showed.** With the nodes paused for 10 s, a repeated put made a new version without the owner's tags and hold, at the full price.

**The cause.** A read that timed out was taken for a loss.

**The fix.** Only the ledger's word now counts as a loss. A file that it shows as kept, but that cannot be read, gives 503. Answering 200 would have vouched for a file that may be lost. An outage in which all three nodes fail a challenge still counts as a loss.

**The test** is `a_write_only_key_s_repeat_replaces_no_file_whose_nodes_are_only_stalled`.

**The cost.** A file that is really lost can be sent again only once its nodes have failed a challenge.
