# A masked batch on a bad block was never healed

**Who found it.** An independent tester, a model.

**How it showed.** One block of a batch's file gave errors. The node never sealed that segment, so with three operators the sector stayed at two replicas.

**The cause.** Healing always wrote a batch over its own file. The same mistake had been fixed for sealed segments, and missed here.

**The fix.** If that write fails, the batch goes into a new file, and takes its certificates along. The old file goes into quarantine, since deleting it would give the bad block to another batch.

**The test.** `a_masked_batch_on_a_bad_block_is_healed_into_another_file`.

**The cost.** The old file keeps its room.
