# A node refused a disk that could still be read

**Who found it.** An independent tester, a model, by reading. The tests below then showed it on real processes.

**How it showed.** A last holder would not start if its disk failed every sync, or if one record could be read in neither copy of the table. Its sound segments were out of reach.

**The cause.** Opening a disk passed over a failed sync only if the file system said that it was read-only. Loading a table gave up at the first record with an I/O error in both copies.

**The fix.** A disk that cannot be synced is attached like a read-only one: it serves and proves, takes nothing new, and nothing on it counts as durable. An unreadable record is treated like an illegible one, so only its slot is set aside.
A table that gives none of 8,192 records in a row is still refused, and tried again in the next slot, since a dead disk would take hours to fail record by record.

**The tests.** `a_last_holder_starts_and_serves_on_a_disk_that_will_not_sync` and `a_record_that_cannot_be_read_in_either_table_hides_no_other`.

**The cost.** A slot whose records failed only for a moment stays aside until the next start, or until its segment has been healed.
