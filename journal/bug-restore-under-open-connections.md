# A dump that was restored under open connections gave stale answers

**Found by** the project's own review. The operators' guide only warned of it.

**How it showed.** An operator replaced the catalogue's tables from a dump while a gateway was connected. Until its next beat, the gateway said that a saved file was absent, and judged writes by the old rows.

**The cause.** A gateway checked that the database had forgotten nothing only when it made a new connection. A restore need not end a session, and nor need a pooler that turns to another server.

**The fix.** Each connection remembers the server's start and the file of the table `head`. It compares them after each read, and at the start of each write, and counts as lost if they differ. The usual checks of a new connection then follow.

**Tested by** `nor_is_a_dump_that_is_restored_under_open_connections`, in `catalogue`. No pooler was tried, and one that shares sessions is still not supported.

**The cost.** Each read of a PostgreSQL catalogue takes one more round trip. A write takes one more statement, in a round trip that it had.

**What remains.** Rows that are deleted and inserted again by hand, in the same tables, show only at the next beat.
