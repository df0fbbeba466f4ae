# A network that began under version 8 of the rules was replayed under version 9

**Who found it.** An independent tester, attacking [the change to version 9](bug-repair-id-reused.md).

**How it showed.** A network was begun by the previous release, and its verifiers were upgraded. A founder with no checkpoint, to which the others offered none, exited with "this verifier has diverged".
That happened to one that was upgraded before block 256, and to one that had lost its `data_dir` and started first. When all four had lost their checkpoints but kept their blocks, all four exited at every start. No answer was wrong.

**The cause.** Such a founder replays the blocks from the genesis. The genesis does not name a version of the rules, and the ledger was always constructed under the build's own.

**The fix.** The watermark, which is the last state that the verifier answered from, names the version, and only a restore from a backup changes that. So the replay takes the version from the watermark.
A verifier with no watermark begins under version 9. If f+1 others contradict it and any of their attestations is under version 8, it begins again, once, under version 8.
It answers nothing before 2f+1 verifiers have confirmed its state, so a wrong guess cannot give a wrong answer.

**The test.** `a_network_that_began_under_the_previous_rules_is_replayed_under_them`, in the verifier's `committee` tests, starts three founders with watermarks under version 8 and one with none, and then takes every checkpoint away.

**The cost.** No format or protocol changes. A founder with neither a watermark nor a checkpoint may replay a version 8 network's blocks twice.

**A liar could still make it exit.** The first fix looked only at the earliest of the attestations, which a lying verifier can always supply. Reading found this.
Any one under version 8 now counts, and at least one of the f+1 is honest. The test is `a_liar_that_contradicts_us_first_does_not_hide_that_the_others_have_the_previous_rules`.
