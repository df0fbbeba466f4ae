# A restarted verifier answered before its peers knew of its new build

**Who found it.** CI did, once, in `divergence::a_rolling_upgrade_that_splits_the_verifiers_in_half_answers_nothing_and_can_go_back`.

**How it showed.** Two verifiers of four were restarted under a changed rule, and both were answering. A transfer was then reported as done, although no state after it could be confirmed.

**The cause.** A verifier [answers without confirmation](../docs/verifier.md#when-a-verifier-computes-another-ledger) while 2f+1 have last announced its own build. One that had caught up could begin to serve in the same step, and announced nothing until its next block or a peer's next state.
Its peers meanwhile counted it for the build that it had run before. With timers added, about half of 70 such restarts went that way, and the silence lasted for up to 670 ms. That this caused the one failure is inferred, since the logs do not show announcements.

**The fix.** It announces its state and build before it answers.

**The test** is the one above, unchanged, which fails only rarely without the fix. We tried to write one that always does, with long slots, but empty blocks still came and it passed on the old code.

**The cost** is none. An announcement still takes one message delay, in which the peers answer under the old rules, as they would have done just before the restart.
