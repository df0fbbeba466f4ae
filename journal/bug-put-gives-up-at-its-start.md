# `put` failed at once if the gateway was down when it began

**Found by** an independent tester, a model, with a restart of 3 s. `put -` had by then used up its stream, and deleted the only copy.

**The cause.** The first listing retried refusals but not broken links, so that a mistyped endpoint would fail quickly.

**The fix.** Before it reads anything, `put` gives the gateway 30 s to answer once. From then on the address is known to be right, and the listing and the making of the bucket wait for 15 minutes, as uploads do.

**Tests.** `put_outlasts_a_gateway_that_is_away_when_it_begins` and `put_outlasts_a_gateway_that_is_away_for_its_first_listing`.

**The cost.** One more request for each command. A mistyped endpoint takes 30 s to fail, though a terminal shows the cause at once.
