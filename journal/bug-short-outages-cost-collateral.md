# Short outages of the verifiers' links cost honest nodes collateral

**Who found it.** An independent review of f3a18aa and an independent check of the promises both found it. The simulation found the outage during a pause, an independent check found the flaw in the first sample, and the record does not say who found the other cases.

**How it showed.** The links between all verifiers and all nodes were cut again and again, for about a deadline each time. Every node lost collateral, and in one run 263 sound replicas were repaired.

**The cause.** A verifier took itself to be in touch if a quarter of the nodes replied at all. When an outage ended just after a deadline, every node replied late, and each got a strike.
The same test missed two more cases: an outage that ends inside the deadline, and one that begins there. Both let the quick nodes answer in time and make the slow ones late.

**The fix.** Only replies that are in time, or late by no more than the verifier's own stalls, show that it was in touch. Roll calls, which first challenges already had, now run every eighth of a deadline while any proof is awaited.
One that is held up at over three quarters of the sample marks an outage, and the proofs that are missing around it are reported as unheard. That fails the window, but is no strike.

A verifier makes no roll call while it is stalled, so the first one afterwards also tells of challenges that left that much earlier. Seed 20000025 of the simulation with `--flapping` found a strike for an outage that began during a pause.

A seal's check also used to fail, which is a strike once the seal is due, if its first challenge went unheard after eight different slots. A link that fails between slots does that. It now costs the window, and the commit stands.

The other side is that nodes must not be able to fake this.

- Nodes that are late together get no yes, so they still fail the window.
- It takes over three quarters of the sample to hold up a roll call. One random sample serves for 256 roll calls, so a smaller gang seldom gets a lucky draw, and needs one at 2f+1 verifiers at once to escape a strike.
  We first kept the nodes that replied promptly. An independent check showed that a small gang would then come to fill the sample.
- A node that the ledger already knows to be absent gets its strikes whatever the roll calls say.

A break of under three eighths of a deadline may not count as an outage, and still gave a strike to a node that needed the rest of its deadline. Now a roll call that most nodes answer, and that takes a sixteenth of a deadline longer than usual,
excuses a proof that arrived and was late by no more than that break. An excuse is no pass: the leaves were seen, and the part is drawn again. It never covers a missing proof or a wrong opening.
Reporting such proofs as unheard would have let one late node on a jittery network keep every slot from counting.

**Why the simulation missed it.** Its checker excused every outage that did not span a whole challenge, and every late reply. It now requires a verifier to say unheard for any outage of half a deadline that touches a challenge,
in slots and in first challenges, and `--flapping` also cuts all verifiers off together. Without the fix, seed 5 breaks `HonestNeverFaulted`.

**The tests.** `short_outages` in the verifier's `rounds` tests, of which seven failed before the fixes and the others hold the other side.

**The cost.** While a proof is slow or a node is dead, each verifier sends up to 192 empty challenges in a deadline. The first report of a node that has just died comes up to three eighths of a deadline later.
If over three quarters of the nodes are late in every slot, windows now wait, as they do when so many are silent.

## What remains

A break of up to three sixteenths of a deadline (0.9 s on `production`) can fall between two roll calls, or barely touch one. A node that needs the rest of its deadline then gets a strike, and so can one whose exchange meets several such breaks,
or whose lost packets TCP is slow to send again. If that happens to one replica in `repair_after` of 16 windows, with no sweep passed since the last, it is replaced, and its node pays the repair fee and must redeem the rest.

No rule closes this. The verifier receives the same bytes at the same times as from a node that is just too slow, and that node must be replaced, or its sectors would stay unproved for their whole term. More roll calls only shorten the break that can hide.
It is a stated limit: see [the check of the limits](checking-the-limits.md).
