# A rebuild tied a sound file to its duplicate in a lost sector

**Found by** an independent tester, a model.

**How it showed.** Several lanes had kept a file's batch, and one of their sectors was then lost. After a rebuild the file was listed and every read of it failed, although the lab's first receipt still read it.

**The cause.** The rebuild's index kept one place for each batch: the last that it had seen. Nothing put that right later, since the gateway turned to a duplicate only when a sector had ended.

**The fix.** The index keeps every place, and the rebuild takes the soundest by the ledger's account. If the first that it finds is not sound, it looks through the other sectors that it is reading back.

Choosing well once is not enough, since a sector can be lost later, and catalogues may be tied so already. `objects/src/copies.rs` now assembles a file's best copy from all its places. It is asked when a sector ends, when the ledger lists a segment as lost, and when a read fails. The last covers three nodes that have all gone, which the ledger never calls a loss.

**The tests.** `a_piece_is_placed_in_its_sound_lane_whenever_its_lost_one_is_seen`, in `archive`, forces each order of seeing the two. In `objects`, `a_file_moves_from_a_lost_sector_to_its_duplicate` and `a_failed_read_moves_a_file_from_nodes_that_are_all_failing`.

**The cost.** A failed read takes a few more queries in the background. That read still fails, and the client's next one succeeds.
