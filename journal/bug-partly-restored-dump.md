# A dump that was restored only in part was taken for a whole catalogue

**Who found it.** An independent tester suspected it from the code, and a test confirmed that such a database was opened.

**How it showed.** `pg_restore` goes on after an error, and keeps what it has done if it is interrupted. So `versions` could be empty while the bookmark was there. A gateway would then read nothing back, and say 404 for saved files.

**The cause.** Nothing compared one table with another. The sum that [guards an SQLite file](bug-torn-copy-of-the-catalogue.md) is not kept in PostgreSQL, whose dumps are of one moment.

**A first fix** refused a database that lacks the foreign keys, which a restore makes last, or that lists files but has no versions, claims or buckets. If any other table failed, the loss went unnoticed: an empty `objects` hid every name from listings, and an empty `usage` forgot what tenants had spent.

**The fix.** Triggers keep a mark for each table that has rows, in the transaction that changes it, so a dump has the marks of its own moment (`catalogue/marks.rs`). A gateway refuses a database in which a marked table is empty, the marks themselves are missing, or a table lacks its primary key.
The first check stays, for dumps that have no marks. The guide says to restore in one transaction.

**The tests.** `a_dump_that_was_restored_only_in_part_is_refused` has the first cases. `a_dump_is_refused_whichever_table_was_left_empty_and_is_taken_if_none_was` restores a real dump, and then empties each table in turn.

**The cost.** About a hundred small queries at each start, and a trigger with two lookups for each row that is inserted or deleted. Its effect on the rate of uploads was not measured. The schema's version is unchanged, and SQLite is not affected.

## What remains

A table is restored whole or not at all, unless the dump was made with `--inserts`. The loss of only some of its rows goes unnoticed, which `a_dump_is_refused_if_a_table_has_only_some_of_its_rows` shows and is expected to fail.
Noticing it would take a count of every table at the first start, and again after each restore. A dump of a database that this build has never opened has no marks, and gets only the checks that need none.
