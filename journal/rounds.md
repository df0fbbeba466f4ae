# Rounds, explicit challenges, and void slots

**The problem.** Three things need randomness that nobody knew when they were fixed: a window's slots, a new
replica's first challenge, and the choice of a new sector's nodes. The first plan gave all three the slot's beacon,
had nodes derive their own challenges, and made up void openings one by one. Writing the rules down showed a cost in each.
The figures here are arithmetic.

## One beacon for each purpose

| option | wait before a first challenge | trouble |
|---|---|---|
| the next slot's beacon | up to a slot: 1 s on `rig`, a third of a seal | slots could not be opened ahead, since a commitment must precede the block |
| one round for all the commits in a block | none | one silent node holds up everyone in it for a deadline |
| **a round for each commit** | none | about 2.5 ms of BLS work at each verifier: 0.2 core at 70 commits a second, in a flood |

That estimate was too low, and repairs [now share their rounds](flood-at-the-ledger.md#a-round-for-each-repair-stalled-real-verifiers).

We later built the wait: first challenges held until the next slot (4620af0), though still with a beacon each. In two runs with [a quick seal](alone-or-in-lanes.md), admission took
0.66 and 0.63 s against 0.06 and 0.09, and the p99 receipt was 3.0 and 2.9 s against 2.1 and 2.3.

With first challenges out of the way, a slot can be opened long before it is due: the roster is frozen for the window,
and the beacon exists only once 2f+1 verifiers' clocks release it. So the ledger simply keeps a few slots open, and needs
neither timestamps nor votes to say that it is time.

## Verifiers name the leaves

A node that derives its challenge must know its roster exactly as the ledger froze it, within a deadline of the window
opening, and straight after a restart. Every lag there is an honest fault. Naming the leaves costs about 12 bytes for an
opening of 770, and lets a node prove with no view of the ledger at all.

The price is that a lying verifier can ask for other leaves, to use up the node's disk. We first thought to answer only a
challenge that f+1 verifiers had sent. That is wrong: the first honest verifier's deadline would run while the node waited
for the second, and its no, with one liar's, fails an honest node. So a node answers every challenge, and works first on
the one that most verifiers sent.

## Void slots

We first repeated a slot whole if anything in it was void, reasoning that voids need f+1 verifiers to be out, which is rare and hits most of a slot at once. That was
wrong: verifiers that share a busy spell stall together, and one late node was then enough. Now only a slot in which too few verifiers took part is repeated whole, and
[a node makes up its own voids](abstention.md#making-up).

Windows do not overlap: the next opens when the last slot is decided. That leaves a gap of up to a deadline and a block
with no challenge. It helps no cheater, since the chance of being caught is for each draw and not for each second, and it
means that there is only ever one roster.

## What a round does not wait for

A round is decided as soon as the missing reports cannot change any ruling, so a dead verifier costs nothing unless the
live ones disagree. `tests/rules/judging.rs` checks, for every turnout of 4, 7 and 10 verifiers, that an early ruling is the
one that any further reports would have given.
