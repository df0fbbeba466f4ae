# A dump that was restored only in part was taken for a whole catalogue

**Who found it.** An independent tester suspected it from the code, and a test confirmed that such a database was opened.

**How it showed.** `pg_restore` goes on after an error, and keeps what it has done if it is interrupted. So `versions` could be empty while the bookmark was there. A gateway would then read nothing back, and say 404 for saved files.

**The cause.** Nothing compared one table with another. The sum that [guards an SQLite file](bug-torn-copy-of-the-catalogue.md) is not kept in PostgreSQL, whose dumps are of one moment.

**The fix.** A gateway refuses a database that lacks the foreign keys, which a restore makes last, or that lists files but has no versions, claims or buckets. The guide says to restore in one transaction.

**The test.** `a_dump_that_was_restored_only_in_part_is_refused` leaves a database in each of those states.

**The cost.** One query at each start.

**What remains.** If a restore reports that another table failed, and runs to its end, and the operator uses the result, that table's loss goes unnoticed.
