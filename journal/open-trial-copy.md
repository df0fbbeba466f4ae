# Accepting the deletion of a trial copy drops the live file from restores

**Found by** an independent tester, a model, who attacked the fix for [deletions after a move](bug-rm-marked-another-shards-receipt.md). That fix caused it.

**How it showed.** A lab has one name at two shards, and one folder of receipts for both. It saves a file at its home shard, saves a later copy at the other, and deletes that copy. A restore now fails for the file, and says why. If the lab then runs `audit --accept-deletions` at the other shard, the home shard's live receipt is marked as deleted, and the next restore exits with 0 without the file. No bytes are lost. By our reading, an `audit` at the home shard takes the mark back.

**Cause.** `Own::may_go_with` lets an accepted deletion cover an earlier version at another shard. The receipts of a trial copy are the same as those of a move, so the command cannot tell the two apart, and the old shard may be gone.

**Why the fix stays.** Without it, a file that was deleted after a move was restored with its old bytes and no error, and every later audit failed. That needs only the move that the guide describes, so it is the worse bug. A full fix would ask the other shard, or have the lab say that it has moved. It has not been tried.

**The test** `accepting_the_deletion_of_a_trial_copy_leaves_the_live_file_in_restores` is expected to fail.
