# A forger kept its collateral by giving notice

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A node faked one segment of a repair, which the sample missed, and gave notice before the backlog reached it. It left with all its stake.

**The cause.** Handing a replica over cancelled its decode. That also took an honest leaver's withheld pay.

**The fix.** A leaving node's replica is handed over only once it has been decoded. One that must be replaced sooner, because a segment that it lacks has been found, has its collateral suspended, with no fee, until verifiers have decoded it.

**The tests.** `giving_notice_does_not_save_the_collateral_on_a_faked_repair` and `an_honest_node_that_gives_notice_is_still_paid_for_its_unchecked_repair` failed before the fix.

**The cost.** After a flood, leaving waits for the backlog, which can take days. This is part of version 8 of the rules.
