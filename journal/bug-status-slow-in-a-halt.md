# `status` took 12 s while two verifiers hung

**Found by** an independent tester, a model, in [the check after the fixes](check-after-the-fixes.md).

**How it showed.** With two of four verifiers paused, `status` took 12 s, where release 0.2.0 took 8 s. `tools/promises/promises.py blackout --seed 73920433` allows it 12 s, and so could not finish.

**The cause.** The command waited for the same two verifiers five times in a row. The two fixes that [keep it from going back](bug-status-goes-back.md) had added a wait each.

| it waited | before | now |
|---|---|---|
| to confirm the committee | 3 s | 3 s |
| to find the floor | 2 s | beside the above |
| for a later status | 3 s, with the time for which answers are held back | the same |
| for the clocks | 2 s | 2 s |
| for releases, shares and witnesses | 2 s | beside the above |

**The fix.** No wait was dropped or shortened. The floor is sought while the committee is being confirmed, and is sought again if that finds a later committee, since former verifiers may lie together. The clock and the other questions are asked at once, and all still come after the status.

We rejected skipping the wait for a later status when there is a floor. Verifiers of release 0.2.0 give no floor, and the dashboard finds its own only once.

**The test** is `status_does_not_wait_anew_at_each_question_for_verifiers_that_hang`, which fails without the fix. With the same seed, `blackout` now holds in all 926 cases, and `status` takes 8.0 s in its halt.

**The cost.** The first calls for the floor must also connect, so they get 3 s in place of 2 s. A command can therefore take a second longer if one verifier hangs and fewer than 2f+1 give a height, as during an upgrade from 0.2.0.
