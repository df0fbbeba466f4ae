# A last copy whose records had rotted was kept, and never used

**Who found it.** A model, by reading. A test on whole nodes then showed it.

**How it showed.** Both tables of the last holder were damaged, and its sealed bytes were sound. It kept those slots in quarantine, and reported the segments as lost.

**The cause.** Only a record says which segment a slot holds, and [healing](bug-rotten-metadata.md) asked only the peers.

**The fix.** When no peer can heal a replica, a job of its own decodes each quarantined slot with the key of each segment that is missing. It stores whichever gives the data root that the ledger lists.
Our first version searched within every failed fetch. A second model pointed out that a garbled table would then have held up all of that node's healing and repairs.

**The test.** `the_last_survivor_finds_the_segments_whose_records_have_rotted_in_both_tables`.

**The cost.** A search takes a decode for each slot and each missing segment, so it is slow if thousands of records are lost. It uses a tenth of one core on average, at most.

**What remains.** The node searches only for replicas that still have their seats, and needs free room for what it finds.
