# One slow block made a node refuse every read of its disk

**Who found it.** An independent tester, a model. It came with [the fix for hung disks](bug-hung-disk-stopped-all-reads.md).

**How it showed.** One block took two minutes to fail. None of the last copies on that disk could be read, and the ledger recorded sound segments as lost.

**The cause.** Two stuck reads counted as a hung disk, whatever they read. The healing reads what the scrub has just failed to, so one block always made two.

**The fix.** Stuck reads count by place, and a further read of that place fails at once. A disk hangs only if two places get stuck with no good read between, or eight in all. The segment is healed into another slot.
Only raising the count was rejected, since retries would have reached any count.

**The test.** `a_block_that_is_slow_to_fail_stops_no_other_read_of_its_disk`.

**The cost.** A hung disk that still answers some reads from the page cache can take eight timeouts to be noticed.
