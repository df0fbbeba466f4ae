# A last copy whose records had rotted was kept, and never used

**Who found it.** A model, by reading. A test on whole nodes then showed it.

**How it showed.** Both tables of the last holder were damaged, and its sealed bytes were sound. It kept those slots in quarantine, and reported the segments as lost.

**The cause.** Only a record says which segment a slot holds, and [healing](bug-rotten-metadata.md) asked only the peers.

**The fix.** When no peer can heal a replica, a job of its own decodes each quarantined slot with the key of each segment that is missing. It stores whichever gives the data root that the ledger lists.
Our first version searched within every failed fetch. A second model pointed out that a garbled table would then have held up all of that node's healing and repairs.

**The test.** `the_last_survivor_finds_the_segments_whose_records_have_rotted_in_both_tables`.

**The cost.** A search takes a decode for each slot and each missing segment, so it is slow if thousands of records are lost. It uses a tenth of one core on average, at most.

**A copy that had been replaced.** An independent tester, a model, then showed that such a last copy was declared lost, because only healing started a search, and a replaced copy is never healed.
A node with slots in quarantine now also looks up the sectors that readers have asked it for in vain, 64 at a time, and searches for any copy that the ledger lists as its own.
The test is `a_replaced_copy_whose_records_have_all_rotted_is_found_once_a_reader_asks_for_it`. It costs such a node up to 64 questions in each slot.

**A copy that the ledger does not list.** One that is on standby, or was offered, was sealed under a number that the ledger does not give. Trying every number of a sector that a reader asks for was not enough, because no reader asks a node that is not listed.
The node's notes of terms name each replica that it has held, but an audit dropped those with no segment. They are now kept while any slot is in quarantine, and each audit asks which of them are on standby. If a reader asks for a sector that has no note, the node tries each number that is on standby.
The tests are `so_is_a_copy_on_standby_which_the_ledger_does_not_list` and `and_it_is_offered_although_no_reader_asks_for_it`.

**What remains.** The node needs free room for what it finds. An unlisted copy is not found if both files of notes have rotted as well as both tables, since nothing then names its sector. A stranger who asks for many other sectors can delay the search for a replaced copy.
