# `rm` at a lab's old shard marked its receipts from the new one

**Who found it.** An independent tester, a model.

**How it showed.** A lab moved to another shard under the same name, passed `--tenant`, and deleted its files at the old shard. A restore from its receipts then had no files.

**The cause.** `--tenant` compares only names, so the deletion was recorded for whichever shard's receipt had the higher version.

**The fix.** `rm` and `--accept-deletions` mark only receipts of the very tenant and gateway that the access key belongs to. Checks still cover all of that name, since a gateway could otherwise make a lab overlook its files by naming another gateway's key.

**The test** is `deletions_at_one_shard_leave_the_receipts_of_a_namesake_at_another`.

**The cost.** A file that was left at the old shard fails audits at the new one until it is deleted at the old, or its receipt is moved away. If a key is not told its tenant and lists no file, the name is still all that `--accept-deletions` has to go by.
