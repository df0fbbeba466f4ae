# A restored catalogue was reported as a snapshot of the machine

**Found by** a model, in a gateway's log after PostgreSQL had been rolled back.

**How it showed.** The gateway logged that its machine had been put back to a snapshot, and started again. Its answers were right.

**The cause.** A run's number comes from the catalogue, so an old catalogue gives one out twice. The verifiers still held [the stamps](bug-snapshot-with-memory.md) of the first run with that number.

**The fix.** A run whose very first stamp meets a later one says that an earlier run had its number. It still starts again, since a snapshot from its first moments would look the same.

**The test** is `a_catalogue_that_is_put_back_is_not_taken_for_a_snapshot_of_the_machine`.

**The cost.** None.
