# A node signed again for a copy that had been damaged

**Who found it.** An independent reader, a model, noticed that [its test had been deleted](restored-tests.md).

**How it showed.** A batch was sent again after its masked copy had rotted. The node gave the signature that it had made before, and could not open the copy.

**The cause.** A lane answered a repeat from memory.

**The fix.** The node checks the copy, and masks the batch again if it is damaged.

**The test.** `a_batch_that_is_sent_again_is_signed_for_only_once_its_copy_is_sound`.

**The cost.** Each repeat costs a read and a sync. It also waits for a turn to mask, so a node whose queue is full refuses it as busy, as it would a new batch.
