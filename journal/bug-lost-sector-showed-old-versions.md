# After `lost_sectors`, an overwritten version got a plain 200

**Found by** an independent tester, a model.

**How it showed.** A file was overwritten, and the new version's sector was lost together with the catalogue. Once the operator had named it in `lost_sectors`, a read by name gave the old bytes. The guide admitted this.

**The cause.** Giving a sector up closed its gap as if it had been empty.

**The fix.** Nothing says which keys the sector held, so everything from before is doubted by its serial. The serial is kept in the catalogue, and with the sector's id in the usage file, so a later rebuild doubts the same files and no newer ones. These files stay in their class, and are renewed and charged for.

A header on the answer was rejected, since stock clients show none. Doubting by paid time, as for tombstones that have ended, would have stopped all charges, and the next renewal would have lifted it.

The first version doubted an intact catalogue too, as a second tester found: `a_catalogue_that_is_known_to_be_intact_doubts_nothing_for_a_lost_sector`.

**Tested by** `a_sector_that_is_given_up_leaves_older_files_in_doubt_until_they_are_saved_again`, in `objects`.

**The cost.** It is large. Unless its witness shows that the catalogue is intact, which it cannot after a reboot or with several gateways, a start that gives a sector up leaves doubts. Every older file gives 503 by name until its tenant confirms it, and public buckets are closed. Reads by version id or by receipt go on, and `serve_incomplete_after_s` serves the files as before. A sector that 5031f425 gave up leaves doubts only at the next rebuild.
