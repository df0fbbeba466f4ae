# A node whose disk could not be read went on offering room

**Who found it.** An independent tester, a model.

**How it showed.** Every read failed on a node that was alone in its region, while writes worked. The ledger put it in every new sector, and no upload succeeded.

**The cause.** [A disk was tested](bug-failing-disk-stopped-all-uploads.md) only after a failed write, and the test only wrote. Masking a batch begins with a read of its pad.

**The fix.** Any batch that cannot be masked, and any pad that fails its scrub, now has the first disk tested. The test reads its block back, past the page cache.

**The test.** `such_a_node_offers_no_room_while_its_reads_fail`.

**The cost.** Each such failure costs one small write, a sync and a read, at most once a slot.

## One run that still failed

With that fix the tester's script passed 17 times and failed once, on crowded cores. Uploads then waited for pads for as long as it watched, which was 80 s. That run kept no logs, and we could not repeat it, so what follows comes from reading.

Its highest failed sector was 30, and a gateway keeps at most 24 idle ones. We take it that all of those were drawn before the node had withdrawn its room. A node with no pad spoils no more lanes, so it passed for a busy one, for which the gateway waits two windows.
A node that has spoilt three lanes in a row is now left out once it has shown no pad for three deadlines, and for 10 s at least. The test is `a_node_that_has_lost_all_its_pads_by_spoiling_lanes_is_not_waited_for_like_a_busy_one`.
It can cost some new sectors their third region, until that node shows a pad.
