# Lanes on the node

**The problem.** With ordered appends, a node picked a pad and signed before the ledger knew anything. So it needed promises of pads, signatures that expire, quotas for batches that were never appended, and a ration for the questions that strangers could make it ask.
In a [lane](../docs/design/lanes.md) the ledger has lent the pad and taken the price first, so all four went. These choices were made by argument, and none was timed.

| choice | options | why |
|---|---|---|
| one chain across a restart | store each signed header with its batch; keep the chain in memory, and freeze a lane that had a batch | Storing changes the batch file's format. The owner would stop using a restarting node's lanes anyway, so freezing costs only their unfilled room |
| learning of a lane | ask the ledger when a caller names one; take it from the list of tails that the node follows | No call then makes the node ask anything, and the terms are there before the first batch |
| pipelining | mask one batch after another; admit headers in order, mask and sync side by side, and sign in order | In turn, a lane would take one batch for each sync. Overlapping syncs share a flush |
| when a lane counts against the ration | when it opens; at its first batch | Idle lanes would otherwise hide a node's whole capacity. The ledger hears of that batch later, so the node counts it itself |
| calls to the slowest verifier | cancel them at the quorum; let them end | A verifier that misses a commitment cannot vote until it has been sent the chain again |

**What it gave up.** Sending a batch again used to mend a damaged copy. Now it only returns the same signature, and the copy is healed once the ledger lists it.

**Audits.** A quorum's answer used to be no older than any receipt. Now the ledger may lack a receipted batch until its lane closes, so an audit asks again until the batch shows or the lane has closed. Otherwise it would report a rollback for a file that was just saved.

## What remains

These each passed once: the node's 71 `running` tests, `cheating_lanes`, `cheating_tails`, `tails`, `quick_receipts`, `trash`, two of `hostile` and one of `lying_gateway`. The test of hoarded lanes first failed on a wrong constant, and now has the rent that the rule gives.

- Not run on lanes: `cheating_nodes`, `decoders`, `damage`, `repair`, `lost_segments`, `outages`, the rest of `hostile` and `lying_gateway`, and the full `cargo xtask cheat`.
- The new tests have not been seen to fail against planted bugs, and none forces an audit to run ahead of the ledger.
- A node relies on the connections that it keeps to the verifiers anyway. Nothing warms them further.
