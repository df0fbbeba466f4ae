# A job that runs once a window could fail for ever with no alert

**Found by** an independent tester, a model, with a real Prometheus. Those are all the jobs that keep files.

**The cause.** A failing job backed off to its ordinary pause, which is 30 minutes on `production`, and `JobKeepsFailing` needs a failure in every five.

**The fix.** No back-off exceeds two minutes. A longer range in the rule would have depended on the profile, and on every operator installing it.

**Test.** `a_job_that_seldom_runs_goes_on_failing_often_enough_for_its_alert`.

**The cost.** Such a job is tried 15 times as often while it fails.
