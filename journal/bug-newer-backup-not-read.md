# A newer backup's files are never read if it is restored soon after an older one

**Who found it.** An independent tester.

**How it shows.** The ledger and the catalogue are lost. The operator restores an older backup and starts the gateway. Before its search of the nodes has finished, the operator restores a newer backup, and keeps that catalogue.
The gateway then calls itself complete, and gives old bytes for a key that was overwritten between the two backups, 404 for a new one, and 200 for a deleted one. It logs no doubt. That happened in 3 runs of 3, one with no node down.
The ledger and the nodes have everything, and emptying the catalogue at the second restore gives the right answers.

**The cause.** After the first restore, the catalogue's bookmark moves past every sector of the earlier history. Nothing takes it back, so the sectors that only the newer backup has are never read.
The search of the nodes passes them over too, because the ledger has them.

**It is not fixed yet.** No fix has been tried. The likely one is to read back from the start when a catalogue meets a second restore. It must allow for a shorter gap that is left from the first, which would swallow the longer one,
and for a gateway that runs through the restore, which could move the bookmark again without reading. Entries that a kept catalogue has already forgotten must not be charged for again.

**The test.** `a_second_restore_has_the_sectors_read_that_only_its_backup_has` in the gateway shows the cause, and is expected to fail.
