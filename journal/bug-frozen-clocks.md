# A gateway that is frozen with both its clocks can give stale answers

**This bug is open.**

**How it shows.** A gateway's virtual machine is frozen, so that neither its steady clock nor its wall clock moves. A gateway with the same key and another catalogue takes the lease and saves a file. When the first wakes, it answers 404 for that file,
until its own clocks have run for six slots or it hears from the verifiers.

**The cause.** A yes from the verifiers is good for six slots by the gateway's own clocks. If they have not moved, nothing inside the machine tells it that time has passed, so no rule that reuses a yes can be safe.

**The fix that is left to try** is to reuse none: each request would wait for a yes that was asked for after it arrived, and requests that arrive together would share one. That adds a round trip to the verifiers to every request,
and any silence of theirs would stop reads at once. It has not been built or measured.

**The test** is `a_gateway_that_is_frozen_with_both_its_clocks_gives_no_stale_answer`, which is expected to fail. It stops the gateway's clocks with a preloaded library.

**Until then,** give all gateways with one key the same catalogue, and restart a gateway rather than resume its virtual machine.
