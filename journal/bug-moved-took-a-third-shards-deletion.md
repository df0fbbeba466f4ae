# `--moved` accepted a deletion that was made at a third shard

**Found by** an independent tester, a model, who attacked [the fix that added the option](bug-trial-copy.md). No release had it.

**How it showed.** A lab saved a file at its home shard, tried a copy at a second and deleted it there, and then moved to a third. `audit --accept-deletions --moved` there marked the home shard's live receipt, and a restore exited with 0 without the file.

**The cause.** The command asked whether a later version had been deleted at any shard, although the option speaks only of the shard that is audited.

**The fix.** `Own::deleted_elsewhere` says where the deletion was, and it must be the audited shard.

**The test** is `a_move_to_a_third_shard_does_not_accept_the_deletion_of_a_trial_copy`.

**The cost.** A lab that has moved twice must pass the option at the shard where it deleted the file. The write path is untouched.
