# A dump that was restored only in part was taken for a whole catalogue

**Who found it.** An independent tester suspected it from the code, and a test confirmed that such a database was opened.

**How it showed.** `pg_restore` goes on after an error, and keeps what it has done if it is interrupted. So `versions` could be empty while the bookmark was there. A gateway would then read nothing back, and say 404 for saved files.

**The cause.** Nothing compared one table with another. The sum that [guards an SQLite file](bug-torn-copy-of-the-catalogue.md) is not kept in PostgreSQL, whose dumps are of one moment.

**A first fix** refused a database that lacks the foreign keys, which a restore makes last, or that lists files but has no versions, claims or buckets. If any other table failed, the loss went unnoticed: an empty `objects` hid every name from listings, and an empty `usage` forgot what tenants had spent.

**The fix.** Triggers keep a mark for each table that has rows, in the transaction that changes it, so a dump has the marks of its own moment (`catalogue/src/marks.rs`). A gateway refuses a database in which a marked table is empty, the marks themselves are missing, or a table lacks its primary key.
The first check stays, for dumps that have no marks. The guide says to restore in one transaction.

**The tests.** `a_dump_that_was_restored_only_in_part_is_refused` has the first cases. `a_dump_is_refused_whichever_table_was_left_empty_and_is_taken_if_none_was` restores a real dump, and then empties each table in turn.

**The cost.** About a hundred small queries at each start, and a trigger with two lookups for each row that is inserted or deleted. Its effect on the rate of uploads was not measured. The schema's version is unchanged, and SQLite is not affected.

## A table that lacks only some rows

A dump that was made with `--inserts` is restored row by row, so a table can keep its mark and still lack rows.

**The fix.** Triggers also keep the number of each table's rows (`catalogue/src/counts.rs`). A gateway counts the rows at its start, unless the database is the one that was last counted, and refuses it if any number is wrong.
It tells that by a row which names its own cluster, table and transaction, since a restore writes that row anew. Each table and its number are read in one snapshot, so counting holds up no other gateway.

A dump that lacked rows of `migrations` used to fail with "already exists". It is now called partly restored too, if a step is missing from the middle, or a table exists that only a later step makes.

**The tests.** `a_dump_is_refused_if_a_table_has_only_some_of_its_rows` used to delete a row of a live database with the triggers off, and was expected to fail. It now restores a real dump without one of its statements, for each of four tables.
The other is `a_dump_that_lacks_rows_of_its_migrations_is_called_partial`.

**The cost.** Each statement that inserts or deletes rows also updates one row of `row_counts`. The first start of this build, and the first after each restore of a dump, reads every table before it serves. Neither cost was measured.
The schema's version is unchanged, and an earlier build that shares the database keeps the numbers right, since the triggers are in the database.

## An upgrade behind a VACUUM

An independent check found by reading that a table cannot get a trigger while it is being vacuumed. A gateway waited for that while it had the turn to write, so all the others on the catalogue waited too.
It now first takes a lock that excludes a VACUUM and no writer, and only then its turn. It gives up any wait for a lock after 5 s, and tries again. So only the gateway that is starting waits for the VACUUM.
The test is `counting_begins_in_a_catalogue_that_is_in_use_and_holds_up_no_write`.

## What remains

A dump of a database that this build has never opened has no numbers of rows, and an older one has no marks either. Nothing in such a dump says how many rows it should have, so it gets only the other checks.
`a_dump_from_before_the_counts_is_refused_if_a_table_has_only_some_of_its_rows` showed it, and passes now that such a catalogue is refused.
