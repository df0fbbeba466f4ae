# Anyone could load the catalogue through `/_ready`

**Who found it.** A reading of [the fix that made `/_ready` query the catalogue](bug-ready-in-a-halt.md).

**How it showed.** 2,000 unsigned probes made 2,000 queries, which stood in the same queue for the catalogue's eight readers as the tenants' reads.

**The cause.** Other unsigned requests take turns for three of those readers. `/_ready` is answered before that limit.

**The fix.** Probes share their queries (`leadership/probe.rs`). One query runs at a time, and at most 50 begin in a second. A probe is answered only by a query that began after it arrived, so the answer is as fresh as before, and none is refused.

We looked at the other unsigned requests. `/_lab` is a fixed page, preflights and public reads take the turns above, and all requests share one question to the verifiers at a time.

**The test.** `gateway_faults::a_flood_of_unsigned_probes_shares_its_queries_of_the_catalogue`.

**The cost.** A probe can wait up to 20 ms longer, and for one query that is under way.
