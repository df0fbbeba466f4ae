# `put` fails at once if the gateway is down when it begins

**Open. Found by** an independent tester, a model. Its first listing retries refusals but not broken links, so that a mistyped endpoint fails quickly. A fix must tell the two apart, as by a gateway that has answered before.

**Test.** `put_outlasts_a_gateway_that_is_away_for_its_first_listing`, which is expected to fail.
