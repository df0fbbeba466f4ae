# The way back from a fork ruined the good folders

**Found by** an independent tester, a model, who followed the guide and brought back each verifier's latest `secrets_dir`. Balances were wrong for some seconds, and then the verifiers exited at every start.

**The cause.** The fork's checkpoint was still in `data_dir`. It was higher than the watermark, so it was taken for one fetched from peers, answered from, and copied over the local backup.

**The fix.** Every checkpoint is compared with the blocks on disk before it is used, backed up or offered to peers. One that the log contradicts is set aside. So is one in `data_dir` that lies beyond the log and the watermark, unless it is a backup that `secrets_dir` records.
If the log contradicts the checkpoint of f+1 peers, the verifier exits. We rejected a step in the guide that empties `data_dir`, because forgetting it would still destroy the ledger.

**The test** is `the_latest_secrets_alone_bring_the_ledger_back_from_a_fork_that_has_outgrown_it`.

**The cost.** A start opens the log twice, which has not been timed. No format changes.

**What remains.** A checkpoint beyond the end of the log cannot be compared with it. It is still believed if f+1 peers vouch for it, so all verifiers must be stopped first, as the guide says.
It is also believed if an earlier build has already made it the local backup. Such a verifier needs its `data_dir` emptied, `secrets_dir/backup` removed, and its last backup restored if it has one.
