# Closing a lane that too few verifiers remember

**The problem.** A lane closes on 2f+1 tips. With more than f journals lost, or one lost and f verifiers gone, it never did. That blocked its sector's repair, its owner's takeover and every handover, and so even the replacement that would have mended the committee.
The model had shown it, and an independent check saw it on processes: no takeover in 180 s.

The verifiers alone cannot settle it. A receipt that A, B and a liar signed is known to no honest verifier once A and B forget it. But all three nodes synced and opened that batch.

| option | against |
|---|---|
| Close on the remaining tips after a wait | It drops that receipt |
| Ask the owner | A takeover needs the close just when the owner's catalogue is lost |
| Nodes show lock certificates | Each would have to learn the others' commitments, and sync the certificate before it opens. That is one more sync in every receipt |
| Keep what all three nodes hold | One node that lies, or has lost its disk, drops a receipt |
| Keep what any node holds | One node can invent a batch, and get the other two faulted |
| **Keep what all three hold, and close unless any may have opened more** | Chosen, and the only one built. It costs the write path nothing, because nodes already knew what they had not opened |

[The protocol](../docs/design/lanes.md#stranded-lanes) has the rules, and the case that cannot be decided.

**Wrong guesses.** We first meant to call a lane stranded half a window after its freeze. That weakens today's promise: with one lost journal, a liar's empty tip and a slow honest verifier, three nodes could drop a receipt.
So a verifier is awaited until the treasury names its replacement. We also meant to stop awaiting one that had shown a false certificate, but a liar could then strand a lane at will after any one lost journal.

A restarted node does not know what it opened. Syncing a mark first would end most disputes, at the same cost as syncing the certificate. We left that, since a dispute also needs more than f lost journals.

**Checks.** The model has one honest node, two that list anything, a lying verifier, and any number of lost journals. No receipt is dropped in 881,437 states.
It fails with no honest node, with lists from before the stranding, with a node that forgets its openings, and if two lists decide. It has four verifiers, and omits eviction.
`ledger/tests/rules/stranded.rs` has five tests, and `lane_verifiers` has three on processes.

## What remains

- A power cut that restarts nodes and also destroys more than f journals leaves a dispute in each lane whose last batch reached only some nodes. The treasury must close those one by one.
- Only the nodes' logs name a stranded lane. `status` does not.
- Nodes do not keep the owner's signatures, so three together can add a batch to a stranded lane.
