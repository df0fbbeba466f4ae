# A crashed node's last copy was refused

**Who found it.** An independent tester, a model.

## How it showed

A node was killed just after a receipt, and stayed down until it had been replaced. The other holders then died, and it returned with the only copy of the sector.
It offered that copy in every window, and verifiers refused the whole offer each time, so even the sector's sealed files stayed unreadable.

## The cause

The node chose a masked segment's batches in two ways. To make the offer, it took those that give the ledger's data root. To serve the segment, it took those that the ledger lists, or else those that it had marked as saved.
The ledger had forgotten the list, and the node had died before it marked the last batch. So it served other bytes than it had offered.

## The fix

Once the ledger has forgotten the list, the node serves the batches that give the data root, with the same function that the offer uses. If none do, it says that it lacks the segment, so that another of its copies is tried.
Its marks count only while the ledger gives neither a list nor a root.

## The test

`a_masked_segment_is_served_whole_although_the_ledger_forgot_its_batches_before_the_node_saw_them`.

## The cost

Such a read asks the ledger one more question.
