# A role gave up its pid file before its ports

**Who found it.** One of the project's own tests found it, and the record does not say who ran it.

**How it showed.** `a_rolling_upgrade_that_splits_the_verifiers_in_half_answers_nothing_and_can_go_back` failed once on an overloaded machine. A verifier had stopped itself, its pid file was free, and its successor failed with "Address already in use".

**The cause.** The lock was dropped when the role returned. The role's tasks kept their sockets until the process ended.

**The fix.** The lock lasts until the process ends.

**The test** is `the_pid_file_stays_locked_after_the_role_has_failed`, in `crates/lanternvault/src/roles/service.rs`.

**The cost.** None.
