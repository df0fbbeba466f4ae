# A catalogue that was never lost was doubted for a sector of its own

**Found by** an independent tester, a model.

**How it showed.** A gateway restarted with its own disk while the three nodes of its last sector were gone. It went into service as incomplete, and every older name gave 503. Once the sector was named in `lost_sectors`, they stayed in doubt for good.

**The cause.** A start reads back the sectors that were open, since the disk may be a backup. Only the witness could show that it was not, and that is gone after a reboot, and is not enough for a shared catalogue.

**The fix.** If such a sector cannot be read, the gateway works out its data root from the batches whose certificates it has recorded, and compares that with the ledger's. If they are equal, and the run that filled the sector has no write in flight, the catalogue has every entry in it. A backup lacks a batch, or has a write in flight.

Skipping the read altogether would make restarts quicker. It was rejected because a rescue is never in flight, so only the read finds one that a crash has cut short.

**Tested by** `nor_does_one_that_has_recorded_all_of_that_sector_whether_or_not_it_is_given_up` and `a_backup_that_has_only_some_of_that_sector_does`, in `objects`.

**The cost.** One query at each start.

**What remains.** After a crash with writes in flight, or if the sector kept a batch that got no receipt there, the doubt stays. So it does in a real rebuild: an unread sector may hold any name, and only a second copy of its names could narrow that.
