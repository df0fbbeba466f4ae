# Tails in the ledger

## The problem

A receipt used to wait for a seal. Now it waits only for three masked copies, and the ledger must make sure that they are sealed soon, are challenged meanwhile, and earn nothing until then.
It must do so without adding state to 60 million sealed replicas, and without a pass over every tail in every slot. [The protocol](../docs/design/protocol.md#batches-and-tails) has the rules. This page has the reasons.

There was an older gap too: no new replica was challenged until the next window, apart from its first challenge. Its loss could take one and a half windows to show.
No test of the rules looked at that first window: all of them passed both before and after the change. The fresh draws below close that gap for sealed appends and repairs too.

## Decisions

| question | choice | the other option, and why not |
|---|---|---|
| Where does a tail's state live? | In rows that only sectors with a tail have. A sector gains three bytes, its unsealed segments by seat. | In the seats. Every sector would carry lists of roots that almost none needs. |
| How are new bytes challenged? | Each slot draws among a node's *fresh* entries. Each entry says which rounds may draw it. | Adding to the roster in mid-window. That shifts the sweep, and changes the leaves of rounds that are open, so verifiers at different heights would ask for different ones. |
| What does the sweep ask of a replica that is all tail? | A leaf of its fresh bytes. | Nothing. Then a sweep would clear a fault with no proof, or a restarted node would stay failing for one more window. |
| Which clock makes a seal due? | Slots that counted. | Ticks. They advance while verifiers are cut off, when a node may be unable to commit. |
| How does a slot find what is due? | Each tail sets timers, and a slot reviews only the sectors whose timers have run out. | A pass over all tails: 64,000 sectors in every slot, with 64 pads on each of 3,000 nodes. |
| What does pinning a pad cost? | A whole segment's term, and a least price that rises once half of a node's pads are lent. | A surcharge on every new segment. A payer for two years has paid far more than the pad is worth, and a gateway could no longer quote a price. Only short terms make pinning cheap. |
| When does a new seal take effect? | Once a sector's three nodes have pads for it, or when the next window ends. | At once. No upload to a new sector could be saved until nodes had sealed new pads. |

## Loopholes that the plain rules left

We found each of these by reading the rules as a cheater would. Each has a test in `crates/ledger/tests/rules/`.

- **"A commit stops the clock."** A node could commit again after every failed check, and never be overdue in any slot. Now only a commit before the deadline stops it.
- **A check need never be decided.** A node can serve one honest verifier and refuse two, while a Byzantine one keeps quiet. So a check that is a window old fails if f+1 verifiers are against it. If fewer are, verifiers are merely slow, and it waits.
- **"An append in flight is decided first."** An append may take `append_ticks`, which on `rig` is longer than a window. One node could stall an append and so make its two honest peers overdue. It is now refused at five eighths of the window.
- **A failed check is free.** A node could fail its first challenge on purpose and commit again at once, and each commit started a decode. The pause between checks now doubles, up to a quarter of a window.
- **A replica can come and go within one window.** It is in no roster, so it was released at once, while open rounds could still draw it. It is now kept until the window closes.

## Open slots could use up the time to seal

`chaos --profile quick --windows 10 --seed 420077` faulted three unharmed nodes, for one replica each. The gateway had been killed, so one segment waited for half a window to become complete, and then every verifier's disk was slow.
The three faults appeared together just after the disks recovered, and the segment was sealed within a second. The run did not record the cause of each fault, so we inferred from this timing that the replicas were overdue.

We had assumed that slots which count are time that a node can use. But verifiers go on running the slots that are open while the ledger stalls, and `quick` keeps 10 of its 12 open.
The slot that completes a segment and the slot that makes it overdue could therefore be settled in one block. The rule tests missed this because they keep only 3 slots of 16 open.

Now the deadline is no earlier than the slots that are open at completion, plus a quarter of a window. At the latest that is slot 55 of 60 on `rig` and slot 794 of 900 on `production`, so a cheater gains nothing there.
On `quick` it can be slot 20 of 12. Completing segments earlier would have kept the deadline, but would have left `quick` no time to fill them. [Every profile that has the time now does so.](#two-more-seeds-of-30000)

## What it costs

    cargo test -p ledger --test rules -- --ignored --nocapture tail_scale

This has 3,000 nodes with 21,000 masked segments among them, and nothing else. It is one run of the development build, on one core of a busy machine.

| slot | drawing every node's leaves | settling it, with the state digest |
|---|---|---|
| an ordinary one | 12 ms | 6 ms |
| every segment becomes complete | 12 ms | 76 ms |
| every replica becomes overdue, and the window closes | 12 ms | 114 ms |
| every replica stays overdue | 19 ms | 41 ms |

We did not measure 64 pads on every node, which is nine times as many segments.

## How we know that the tests can fail

The new tests all passed at their first run, which proved nothing. So we broke the rules in 13 ways, one at a time, and 12 of those failed at least one test. The thirteenth removed a second check for overdue
replicas, which turned out to repeat the first, so we deleted it. One of the 12, in which a round drew a batch that was saved after it opened, was caught only by the random histories.

## Left open

- **After a restore from a backup,** a node may have sealed its tail in the lost history, and rightly deleted the masked pages. The restored ledger cannot know, so it stops drawing those pages, and gives every node one more window to commit.
  Until then those tails are not challenged, and have no fresh proof.
- **A fresh draw that is void is not made up.** A node with an empty roster whose every proof is just late therefore passes that window. An honest verifier saw its leaves, and it earns nothing in that window.
- **Later batches of a segment are free,** within a slot's free room, although each costs verifiers a round. A fee for each would fall mostly on honest small files, and would make a gateway's quotes depend on how it batches.
- **A retired replica keeps its pads** until it is released. If its sector has a lost segment, that can be the whole term.
- **The repair reserve's shortfall** counts only sealed segments, so it can be low by a node's pads.

## An outage between two slots

Seed 5005879 of the simulation faulted an honest node for one replica in one window. The node had committed its seal in time, but the seal's first challenge was decided against it, after the deadline. A failed check leaves
the old deadline standing, so the replica was overdue at once.

We first blamed the seed's two liars, and looked in the ledger. Both guesses were wrong. The liars had reported no miss. The four verifiers that said no were honest, and had all lost their links to the nodes for under a second.

A verifier knows that it is cut off when hardly any node answers a slot. A first challenge asks only a few nodes, so it borrowed the result of the latest slot. This outage began after one slot and no slot had yet shown it, so each
verifier reported the node as silent, and not as unheard. The ledger could not have told that from a cheater. The same cause refused batches, which closes their sectors, and failed repairs. Slots ask every node,
and the inspections of pads and seals wait for longer than it takes to notice an outage, so those were not affected.

| option | why, or why not |
|---|---|
| Draw a silent node's challenge again | Any cheater would stay silent when it lacks a leaf. |
| Wait for the next slot's result | On `rig` an outage can outlast a challenge and still touch no slot. |
| Ask seals' first challenges in slots | It adds up to 14 s to each check on `production`, and does nothing for batches. |
| **A roll call** | When a first challenge is slow, the verifier sends 24 random nodes an empty challenge, and says no only if a quarter reply. A healthy network makes none. |

A node that misses while a quarter of the others answer fails at once, as before. Only a gang of over three quarters of the nodes can fake the outage. It could already do so in a slot, at the price of a fault, and a roll call has no price.
So the ledger fails a seal's check once its first challenge has gone unheard after 8 different slots that counted. That is sooner than withholding the decode would fail it, so nobody stays masked for longer.

The simulation had asked that a verifier report its own outage as such only in slots, which is why this took 40,000 seeds to show. It now asks that of every round, and `cargo xtask plant --sim` takes the roll call away to show
that it notices. It also used to excuse an overdue seal if a verifier's outage began at any time after the challenge had left. That excuse now holds only if the outage is too short or too late for a roll call to see.
An outage that ends within the deadline can still make a slow node late unnoticed, in a first challenge as in a slot. That verifier counts as one of the f.

The tests that need no seed are `an_outage_that_falls_between_two_slots…` in the verifier, and the three about first challenges in `crates/ledger/tests/rules/sealing.rs`.

## Two more seeds, of 30,000

Both broke a promise at 4468087. Later commits changed their histories but left both causes in place, so we traced them at that commit.

**Seed 6029775 let a node that never seals pass for longer than a window.** The rule above, that a node has a quarter of a window after the open slots, had moved its deadline from slot 10 to slot 13, because an append was stalled
when the segment was due to be complete. We had thought that this mattered only on `quick`. It also moved the deadline on the simulation's profiles, and on a secure profile with a window of 13 slots. The checker allowed
one slot too many and looked one slot late, which hid all but the largest moves.

A segment now fills for less than half a window where the deadline needs that (`Profile::filling_slots`). Nothing changes on `rig`, `production` or `quick`, and no secure profile's deadline can move. The checker now asks for the exact slot,
and the old rule then fails 3 of the first 600 seeds. The test is `stalling_an_append_gains_no_time_to_seal_where_much_of_a_window_is_open`.

**Seed 6005531 faulted an honest node two windows after its miss.** The node's own links had failed, so two honest verifiers said no to its seal's first challenge, 8 slots before the deadline. The third said yes, and the liar's report did not count,
so the round needed all three honest cutoffs. The third verifier was killed twice, and each time began its wait of five deadlines again. The round stayed open for 19 slots that counted, and the check failed long after the deadline.

A verifier that restarts now waits only one deadline if f+1 have called the cutoff, since an honest one has then waited in full. The test is `a_restart_begins_the_wait_for_a_cutoff_again_only_if…`.
That shortens the delay but cannot bound it. While one honest verifier is down, a liar can help slots to count and keep quiet in a first challenge.

| option | why, or why not |
|---|---|
| Give the node more time when the ruling is late | It is a second chance for a missed opening, and a commit would stop the clock although its check failed. |
| Let the ledger close an old round with the reports that it has | With one honest verifier's yes still on its way, the liars and one bad link would fail a node. |
| **The miss stands, and counts when it is decided** | Only a node that did miss is ever faulted. Slow verifiers can cost it the chance to commit again in time, and can lengthen the check of a late commit, during which it stays overdue. |

So the checker was wrong too. It excused an overdue seal in the window of a shortfall and the next, and no rule can promise a decision by then. It now counts those two windows from the decision. In return it excuses nothing
while the check is undecided, and nothing unless the honest verifiers that fell short and the liars were f+1. Before, one was enough.

At 4468087, either change alone makes that seed pass. The trace also showed that a liar's false reports never counted in a first challenge, because they named nodes that it had not asked. They now count in every other one, and 2,500 seeds pass.

The simulation still asks only that an outage is reported as one. With roll calls that never succeed, so that every silent node gets its first challenge again, 200 seeds pass. Only a test of the verifier,
`a_node_misses_its_first_challenge_if_a_quarter…`, catches that. Nor does the simulation's gang fake an outage in a first challenge.
