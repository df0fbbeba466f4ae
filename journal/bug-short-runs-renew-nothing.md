# A gateway that never ran for a whole window renewed nothing

**Who found it.** An independent tester.

**How it showed.** A gateway was restarted every 0.8 windows, as one is that runs only for a nightly sync, or that keeps crashing. Files whose tenants had credit ended with their term. Nothing was logged, and every job counted as a success.

**The cause.** The jobs that one gateway does for all started before the heartbeat that lists it as up to date. So each found that it was not the leader, did nothing, and slept for a window.
The same delay followed a change of leader, and put off the check of entries after a restore.

**The fix.** Each of those jobs now waits until its gateway leads, and then runs at once.

**The test.** `automatic_renewal::a_gateway_renews_what_is_due_as_soon_as_it_starts`.

**The cost.** A gateway that does not lead no longer counts runs of those jobs in its metrics.
