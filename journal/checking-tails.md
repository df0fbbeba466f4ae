# Checking tails

A receipt used to mean that the work was done. With pads it means that a seal is owed, and every tool that stopped at the receipt would have flattered the new design or passed it unseen.
The tools below were written from the formats and the rules, by someone who wrote none of the write path.

## Measuring the time until sealed

We could fetch each file's receipt during the run and wait for its sealed form, but that adds a request for every upload and asks the nodes to hurry, which changes what is measured.
So the load follows sectors instead, at one certificate for each segment, and matches files with segments after the run. The figure is therefore what a lab gets that does not wait.

## A second implementation of the node

The cheaters could have wrapped the real node's masking, but a false pad or a wrong page has to be made inside it, and hooks for that do not belong in the shipped binary.
`tools/cheat` has its own small implementation, which keeps the plaintext in memory and masks again on demand. A rogue with no trick passes, so the real verifiers accept two independent implementations.

Each test must tell its cheat from merely being overdue, since every node that does not seal is faulted in the end. The node that drops its masked pages therefore keeps the plaintext and seals in time, and must be caught before its seal is due.

**Not built:** a node that keeps hints for its pad, since a pad is an ordinary seal and the hint keepers already fail against that, and one that seals while due for repair or in debt. [Both came later](attacking-tails.md).

## Storms

The old check compared a certificate's data root with the ledger's. A batch's certificate has none, and the ledger forgets batches a window after the seal. So a storm now ends by reading every segment from each replica, splitting it into batches, and looking for each receipted one.
A lost pad counts as no loss of data: it excuses a fault only for the grace period, and may hit every node at once.

No checker compares a tail's due time with the clock, because slots that do not count move it. An overdue replica is a fault, which `3_unharmed_is_never_faulty` sees.

## The simulation, and two wrong checkers

The allowances described here have since been [narrowed](simulation.md#with-batches-as-the-only-write-path).

The first 40 seeds with tails broke two checkers, and both times the checker was wrong.

- `SealedOrFaulty` took the ledger's `due` tick for the deadline, but void slots give a node longer. It now counts from when it first saw the segment: a window of ticks if no challenge was void since, and otherwise until two windows have closed. That also stops it trusting the figure that it checks.
- `NoSecondChance` requires a whole window of earned slots from any node that was asked for anything. A node whose first tail arrives in the middle of a window has no sweep and fewer slots, and this failed with no fault at all. The same happens without pads, to a node whose first replica is a new repair. The rule now leaves out windows that a node began with nothing sealed, in which it used to be asked for nothing.

The second shows a real limit. A void slot is made up only by a node that has a sweep, so a node with nothing but tails is simply asked less in that window. It earns nothing for those bytes.

## What they found

**A commit stopped the clock for too long on short windows.** A node that commits in time and hands over one segment every two fifths of a window got eight seals accepted after 2.8 windows of 6 s, with no fault.
Verifiers wait half a window, but at least 12 s with that deadline, and two of the four start later. A secure profile with pads is now refused unless the wait and the late start fit in one window, and the test uses windows that would be accepted.

**The harness mistook a new replica for a damaged one.** In `segment-corrupted`, repair gave a node a fresh replica of the very sector whose copy it had lost, and the node rightly passed. The harness now follows replicas, and not nodes.
In the same run `put` never saved the file again. That build's nodes could not yet list a sealed segment's batches, which `put` needs once the ledger has forgotten them. We did not keep the error message, so that cause is inferred; the harness now prints it.
