# A node whose disk could not be read went on offering room

**Who found it.** An independent tester, a model.

**How it showed.** Every read failed on a node that was alone in its region, while writes worked. The ledger put it in every new sector, and no upload succeeded.

**The cause.** [A disk was tested](bug-failing-disk-stopped-all-uploads.md) only after a failed write, and the test only wrote. Masking a batch begins with a read of its pad.

**The fix.** Any batch that cannot be masked, and any pad that fails its scrub, now has the first disk tested. The test reads its block back, past the page cache.

**The test.** `such_a_node_offers_no_room_while_its_reads_fail`.

**The cost.** Each such failure costs one small write, a sync and a read, at most once a slot.
