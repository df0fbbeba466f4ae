# After a restore from a very old backup, renewed files were passed over in silence

**Who found it.** An independent tester, who restored a ledger backup that was older than the network's term, which was short.

**How it showed.** The catalogue was lost or old too. A file that had been saved after the backup, and renewed ever since, gave 404, or the version that it had overwritten. A deletion of the same age could be missed too. The gateway logged no doubt.

**The cause.** [The search of the nodes](bug-restore-and-lost-catalogue.md) skipped every entry that was a term old by the clock. That keeps out a file whose deletion has since ended, but a renewed file is just as old.

**The fix.** An old entry is still skipped if the backup accounts for it, because its sectors were closed or gone by then, or if it is from a history that an earlier search has made good. Otherwise:

- A file keeps the gap open, so names give 503, and the log says how many such files there are. Nothing tells the gateway whether the lost history renewed it or deleted it.
  Once the operator names the gap in `lost_sectors`, the gateway saves those files again.
- A deletion, a bucket, settings, tags, an abort or a renewal is saved again like a newer one. An outdated one does no harm, since whatever replaced it is kept.
- A part of an unfinished upload is skipped, as before.

**The test.** `a_file_that_was_renewed_for_over_a_term_since_the_backup_is_not_passed_over_in_silence` in `tests/network/restores.rs` fails without the fix.

**The cost.** No format or call changes. Such a restore now needs the operator's word. That word can bring back a file that was deleted or had ended, if a node that missed its end still has it.
The search asks the ledger about every forgotten sector, and no longer only about those with an unlisted batch.
