# A damaged catalogue was migrated as sound

**Found by** the project's own review of [the migration](catalogue-schema.md).

**How it showed.** A catalogue was torn, or restored in part, under a build from before release 0.1. Its files were hidden, or a deleted one returned, and the migration kept it so.

**The cause.** Release 0.1 began its tally and its row counts from whatever it found. The migration rebuilds a catalogue that an earlier build made, but a PostgreSQL dump does not show that, and nor does an SQLite file that was very small at the time.

**The fix.** Each entry is recorded in several tables in one transaction, so damage leaves them in contradiction. Seven queries look for that before a migration, and a catalogue that fails any is rebuilt. They run for a catalogue of release 0.2 too, since that release has already migrated such catalogues.

Rebuilding every catalogue was rejected again. It takes hours for a full shard, and one unreadable sector would then make all older names give 503.

**Tested by** `a_row_that_was_lost_before_any_was_counted_has_the_catalogue_rebuilt`, in `catalogue`, on both databases.

**The cost.** The first upgraded gateway reads the tables of names through before it serves. Gateways of the earlier release go on meanwhile. The time has not been measured at full size.

**What remains.** Damage that leaves the tables in agreement is not found: a torn copy in which only the bookmark is new, or a second copy of a file that the earlier build did not note. `so_does_a_bookmark_that_is_newer_than_every_other_table` is expected to fail. Only a rebuild finds those.
