# A verifier with no share looked healthy

**Found by** an independent tester, a model. A verifier lost `secrets_dir` and was started again. No alert fired, so nobody would replace it, and a second loss would halt the network for good.

**The cause.** Only its own log said that it had no share.

**The fix.** Such a verifier [now exits](bug-unmounted-secrets.md). One that runs without a share, because it has lost only that or both folders, reports `verifier_level` as 0, which pages its operator.
We rejected a new metric, since the alerts that operators have installed would not watch it.

**The test** is `a_verifier_that_has_lost_its_share_does_not_report_that_it_is_level`.

`status` warns of it too, since it is the treasury that must replace the verifier. The ledger does not record shares, so `status` asks each verifier.

**The cost** is that one call to each verifier.
