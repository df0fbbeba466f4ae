# Restarting a network from a backup

A restore [no longer rolls the ledger back](no-rollback.md). This page is about the design in which it did.

**The problem.** The guide said not to back up a verifier's `data_dir`, because the others could always supply it. If all lost it, the network was over, although the
key shares and every byte on the nodes survived. No check noticed, because none went beyond f faults.

## Taking one

| option | against |
|---|---|
| copy the checkpoint's file | the verifier holds it locked and rewrites it every 256 blocks, and it is one verifier's word |
| have the verifier write a copy | needs an administrative call that writes to a path, and is still one verifier's word |
| **fetch it as a new verifier would** | it crosses the network, but it reuses the sync, resumes when interrupted, and f+1 vouch for it |

Blocks are not backed up. They would narrow the gap only up to the moment of the backup, by at most 256 blocks.

## A restore is a fork

The verifiers have voted on, and signed certificates for, a history that is now lost. Consensus cannot go on from the backup's block, because they would contradict their own votes.
So a restore begins a new chain, with the same committee and shares, whose votes are signed under a new root and journalled apart.

The operators give the restore a number. Deriving it from the backup fails when the same backup is restored twice: the second history would reuse the first one's ids and beacons. Each verifier
refuses a number that it has used, and any two quorums share an honest verifier, so the number is unique. It then gives each history its own range of sector ids, round ids and ticks.
Skipping a margin of ids estimated from the backup's age was the other option, and would have been wrong whenever the estimate was.

## What the obvious restore would have destroyed

| the restored ledger would say | and so |
|---|---|
| that the skipped ids are sectors which have ended | nodes delete everything saved after the backup |
| that a sector which was open has only its old segments | nodes delete the later ones, or a gateway appends over them |
| that a replica made by a lost repair is a failed attempt, once its number is used again | a node deletes what may be the only copy |

So the ledger answers "keep" for all three. The cost is disk space that nothing frees, and the guide says so.

## Not built

A receipt's certificate has nearly all that the ledger needs to take a lost sector back, which would spare labs from saving those files again. It lacks the payment, and the sector may have moved since.
A restore also needs the shares of the backup's committee, which are erased at each handover. Without 2f+1 shares the network's key is gone, and the files can only be read and saved to a new network.
