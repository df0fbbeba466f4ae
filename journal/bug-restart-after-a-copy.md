# After one copy, a restart searched the whole archive

**Found by** an independent tester, a model.

**How it showed.** After a `CopyObject`, a clean restart had the nodes decode every segment that was saved since the copy's source. If the source's nodes were away, the gateway called its catalogue incomplete, and unrelated files gave 503.

**The cause.** A start reads back the segments beyond the bookmark, and made a receipt for each entry there, even one that the catalogue had. A copy's entry names its source's batch only by its hash, so that took a search.

**The fix.** The catalogue is asked first, and an entry that it has recorded from a batch with the same hash is left out. Going by the version alone was rejected: a rescued file keeps its version, and its new copy must be recorded. A second lane that kept the same batch is still noted among the duplicates.

**The test** is `a_restart_after_a_copy_does_not_search_for_its_source`, in `objects`.

**The cost.** One query for each batch with entries that is read back.

**What remains.** An entry that is not recorded still takes the search. That is a copy which was in flight at a crash, or a large put that was refused after its entry had been kept.
