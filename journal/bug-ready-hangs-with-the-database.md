# `/_ready` hung behind one silent connection to PostgreSQL

**Who found it.** A reading of [the fix that made probes share their queries](bug-ready-loads-the-catalogue.md).

**How it showed.** If the one query met a connection that hung, no probe was answered until the gateway gave up on that connection, after 30 s, and started afresh.

**The cause.** A probe had no time limit of its own.

**The fix.** A probe gets a 503 after 5 s.

**The test.** `a_probe_fails_rather_than_wait_behind_a_query_that_hangs` in the gateway's `leadership/probe.rs`.

**The cost.** A gateway whose catalogue takes 5 s to answer counts as not ready.
