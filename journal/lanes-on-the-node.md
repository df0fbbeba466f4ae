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

## What the whole suite and a review found

**Idle lanes kept pads for ever.** A gateway renews its spare lanes, so a node whose limit was lowered to one pad kept more, and never offered the room. The same held when it needed that room to heal.
It now freezes as many unused lanes as it has pads lent beyond its limit. Having the ledger expire such lanes would also have cost every idle gateway its quick first upload.

**One page could hold a unit of the ration.** If only one node got a lane's first batch, the ledger went on charging an unused lane's rent. The node now freezes such a lane after a window.
Half a window would do for an attack, but could cut off an honest batch on a slow link.

**`status` could show no masked bytes just after a receipt,** which ended waits for the seal too soon.

| option | why, or why not |
|---|---|
| each caller waits two slots first | Every script would have to know, and a slow block outlasts any fixed wait |
| count open lanes | An idle gateway always has some |
| a signer of the receipt holds its answer until the ledger has the batch | Our first version. A review pointed out that a halted ledger would then have no status |
| it waits up to 2 s, and then counts one page | **Chosen.** Any f+1 matching answers include a signer, and no format changes |

**The resealing cheater was not stuck.** Its brief trial takes 312 s without lanes and 336 s with them, and we had given up at 340.

**The test of readers who fill a node's uplink failed on half a core,** with late proofs. We suspected the padding that warms connections, but that goes only to far peers, and a node's own calls do not cross the test's cable.
On a whole core it passed with and without those connections, using 94% and 88% of it, with one late proof and none. The cable is a relay in the test's own process, so starving it delays only that node.

## What remains

- Of the full `cargo xtask cheat`, `fake-outage` held, with 432 of 432 windows failed and none of the honest nodes' 108, and so did `control`.
  On four shared cores, `short` and `resealing` timed out while filling. With 20 cores, on e979fef9, `short` held: its three kinds of cheater failed 1,050 of 1,050, 2,096 of 2,100 and 10,425 of 10,500 windows, and honest nodes none of 1,260.
  **The full `resealing` has no result on lanes,** since we stopped it after nine minutes on 16 cores. All four brief trials pass.
- The new tests have not been seen to fail against planted bugs, and none forces an audit to run ahead of the ledger.
