# An honest repairer's pay goes to the treasury

This bug is open.

**Who found it.** An independent tester, a model. It was seen once on real processes.

**How it showed.** Verifiers had a backlog of repairs to decode when the sectors ended. The treasury got all that had been withheld for those repairs, although no repairer had failed a window.

**The cause.** `vacate` settles a decode that is still to come as if it had failed, whatever the reason that the replica leaves its seat.

**What a fix needs.** New rules. Paying without the decode would reward a fake repair of a sector that is about to end, so the copy should be kept until it has been decoded.

**The test.** `an_honest_repairer_is_paid_although_the_sector_ends_before_its_decode` is expected to fail.
