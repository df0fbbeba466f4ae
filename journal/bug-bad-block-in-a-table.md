# A bad block in one table faulted sound replicas

**Who found it.** An independent tester, a model.

**How it showed.** One block of a node's `table-mirror-1` gave errors. The node reported sound replicas as damaged, failed every window and offered no room.

**The cause.** A scrub that could not correct a record gave the same error as one that found a bad segment. The mend then failed on the same block, which rested the disk.

**The fix.** A scrub judges only the segment. A write succeeds once either copy of the table has its record, since a start already reads from either. The node warns once.

**The test.** `a_bad_block_in_one_table_damages_no_segment_and_stops_no_seal`.

**The cost.** The segments that such a block covers have only one record, and their slots are not reused while it stays bad.
