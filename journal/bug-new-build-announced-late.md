# A restarted verifier answered before its peers knew of its new build

**Who found it.** CI did, once, in `divergence::a_rolling_upgrade_that_splits_the_verifiers_in_half_answers_nothing_and_can_go_back`.

**How it showed.** Two verifiers of four were restarted under a changed rule, and both were answering. A transfer was then reported as done, although no state after it could be confirmed.

**The cause.** A verifier [answers without confirmation](../docs/operations/verifier.md#when-a-verifier-computes-another-ledger) while 2f+1 have last announced its own build. One that had caught up could begin to serve in the same step, and announced nothing until its next block or a peer's next state.
Its peers meanwhile counted it for the build that it had run before. With timers added, 30 of 72 such restarts went that way, and the silence lasted for up to 670 ms. That this caused the one failure is inferred, since the logs do not show announcements.

**The fix.** It announces its state and build before it answers.

**The test** is the one above, unchanged, which fails only rarely without the fix. We tried to write one that always does, with long slots, but empty blocks still came and it passed on the old code.

**The cost** is none. An announcement still takes one message delay, in which the peers answer under the old rules, as they would have done just before the restart.

## What remains

An independent tester found that a peer's announced build never expires. A verifier that is cut off from an upgraded peer, or whose like-minded peer has died, goes on answering without confirmation.
With two links cut in a half split, `balance` was answered from an unconfirmed state, and nobody stopped. With three verifiers upgraded and one of those killed, going back afterwards left the network down, and going forward worked. No answer was seen to be reversed.
It takes a release that changes a rule by mistake. Links that are slow to come back after a restart could also make the test above fail by this route, which we have not seen.

Verifiers [now always wait for confirmation](no-rollback.md#answering-only-from-confirmed-states), which closes it.
