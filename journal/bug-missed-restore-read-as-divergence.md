# A verifier that had missed a restore stopped, and blamed its build

**Who found it.** An independent tester saw it once, in a run of several restores.

**How it showed.** The verifier exited with `this verifier has diverged`, and told its operator to go back to another build. It should have [followed the others](bug-verifier-stranded-on-an-old-chain.md), as it did in most runs. It gave no wrong answer.

**The cause.** Verifiers announce a height and a state, but not the history that those belong to. A restored network passes through the old heights again, with other blocks. If the verifier heard of one among its own last few,
which its stored blocks did not already show the others to agree with, it took the difference for a changed rule.

**The fix.** Before it stops on the others' word, a verifier asks them for their checkpoints. If f+1 offer one of a later history, it waits for a checkpoint beyond its own height, and resumes from that. It answers nothing meanwhile.

**The test.** `backups::a_verifier_that_missed_a_restore_follows_it_and_reports_no_divergence`, which halts the restored network at that verifier's last height.

**The cost.** A verifier that really has diverged may take 6 s longer to exit, if the others do not answer. It has stopped answering by then.
