# Accepting the deletion of a trial copy dropped the live file from restores

**Found by** an independent tester, a model, who attacked the fix for [deletions after a move](bug-rm-marked-another-shards-receipt.md). That fix caused it.

**How it showed.** A lab had one name at two shards, and one folder of receipts for both. It saved a file at its home shard, saved a later copy at the other, and deleted that copy. When it then ran `audit --accept-deletions` at the other shard, the home shard's live receipt was marked as deleted, and the next restore exited with 0 without the file. No bytes were lost. `receipts --accept-deletions` had the same rule.

**The cause.** `Own::may_go_with` let an accepted deletion cover an earlier version at another shard. That is right after a move, but a trial copy leaves the very same receipts. The tests of the two cases ran the same commands, and expected opposite results.

**The fix.** `--accept-deletions` no longer guesses, and leaves another shard's receipt alone. The restore goes on failing for that file, and names the live receipt. A lab that has moved says so, with `audit --accept-deletions --moved`, or runs `rm` at the old shard. `audit`, `receipts` and the restore all give that advice.

| rejected | why |
|---|---|
| Ask the other shard | A receipt has no address or access key for it, and it may be gone. It also still lists the file after a move |
| Go by the shard that the folder is pinned to | That is the first shard in both cases |
| Infer a move if every file has a later version at this shard | A trial of a whole folder looks the same |
| Restore the earlier version with no error | After a move, that brings back a deleted file with its old bytes |

**The tests** are `accepting_the_deletion_of_a_trial_copy_leaves_the_live_file_in_restores`, which fails without the fix, and `a_file_that_is_deleted_at_a_new_shard_is_not_restored_from_the_old`, which now passes `--moved`.

**The cost.** There is one more option. After a move, a nightly `receipts --accept-deletions` fails for such a file until the lab has used it. After a trial, a restore of the folder still fails for that file, which the lab must fetch by the receipt that is named.
