# A gateway that was frozen with both its clocks gave stale answers

**Who found it.** An independent review of f3a18aa reported it as a bug, but the guide already admitted it, and the record does not say who first saw it.

**How it showed.** A gateway's virtual machine was frozen, so that neither its steady clock nor its wall clock moved. A gateway with the same key and another catalogue took the lease and saved a file. When the first woke, it answered 404 for that file,
until its own clocks had run for six slots or it heard from the verifiers.

**The cause.** A yes from the verifiers was good for six slots by the gateway's own clocks. If they have not moved, nothing inside the machine tells it that time has passed, so no rule that reuses a yes can be safe.

**The fix.** No yes is reused. The gateway asks the verifiers in numbered rounds, one at a time, and a request waits for a round that began after it arrived. All the requests that arrive during one round share the next.
How old a yes may be is [measured by the verifier that gives it](bug-liar-confirms-a-lost-lease.md), so the answering gateway's clocks decide nothing.

**The test** is `a_gateway_that_is_frozen_with_both_its_clocks_gives_no_stale_answer`. It stops the gateway's clocks with a preloaded library.

**The cost.** Every request, even one that the read cache serves, waits for between one and two round trips to the nearest f+1 verifiers. A busy gateway calls each verifier once in each round trip, where it used to call once in a slot.
When fewer than f+1 verifiers answer, requests wait at once, and get a 503 after 10 s. Before, they were served for six slots more.
