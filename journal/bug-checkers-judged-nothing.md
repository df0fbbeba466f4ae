# Checkers were cited for runs in which they judged nothing

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** `4_short_is_not_passed_or_paid` had no case in the `nodes-erased` and `segment-corrupted` runs that were counted for it, and `3_silent_or_late_is_faulty` had hardly any in most storms. No checker watched an unharmed node's collateral during a storm.

**The cause.** No window closes while every node is dead. A damaged replica had usually been replaced before the harness looked, and so had a late node's replicas by the end of the window that was judged.

**The fix.**

- `cargo xtask chaos` fails a run if a checker that is cited for its storm or disaster had no case.
- Erased nodes come back empty, and are watched for three windows. A damaged replica is followed from when the ledger knows of the damage until it loses its seat.
- A silent or late node is judged on the replicas that it had when the window opened.
- `3_unharmed_keeps_collateral` is new. It does not excuse a cut between a verifier and all the nodes.
- The stated time for repair is worked out from a core's sealing rate. It used the time of a single seal, which allowed several times as long. No `rig` storm has been run under the new limit.

**The tests.** `a_run_does_not_count_for_a_checker_that_found_nothing_to_judge`, and the new cases in `each_checker_objects_to_what_it_should_and_no_other_does`.
