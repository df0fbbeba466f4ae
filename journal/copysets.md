# Copysets

**The problem.** With a random trio for each of 20 million sectors, 11 nodes that are lost within one repair time give an even chance of losing something, and 150 put a hole in 46% of 1 TB data sets.

Cidon and others ("Copysets", USENIX ATC 2013) fix a small number of trios in advance, from permutations of the nodes. Two things are different here. Nodes join, fill up and leave all the time, and an outage of two hours
moves everything that a node holds, so a seat changes hands about twice a year. And a lab cares about its own data set, which a fixed list of trios does not help if the data set is spread over it at random.
So we make a copyset from a trio that the beacon has drawn by the old rules, by giving it more of the same owner's sectors. That needs no list to maintain, and no change to the gateway.

## The options

All are at full size after two years, with sectors of 201 MB. [The guide](../docs/design/durability.md) has the method and the assumptions. Where a cell has two chances, the first is with no bursts and the second with all three kinds.

| | trios | of 1 TB | a file in a year | a hole in 1 TB | anything |
|---|---|---|---|---|---|
| random, as before | 20.0 million | 4,968 | 3.55e-9; 1.3e-6 | 1.8e-5; 5.1e-3 | 6.8%; 52% |
| copysets of 16, with a draw for each repair (463524e, "Place an owner's sectors in copysets, and simulate two years of failures") | 1.3 million at first, 17.3 after three months, 20.0 after a year, where we stopped it | 4,960 | as random | as random | as random |
| **copysets of 16, with one successor** | 2.3 million | 610 | 3.60e-9; 1.3e-6 | 3.2e-6; 7.8e-4 | 1.2%; 18% |
| the same in an earlier run, in which the ledger refused maintenance that came too soon | 2.1 million | 570 | 3.60e-9; 1.3e-6 | 3.0e-6; 7.3e-4 | 1.1%; 18% |
| copysets of 32, run like that one | 1.1 million | 324 | 3.75e-9; 1.3e-6 | 2.0e-6; 4.2e-4 | 0.7%; 12% |
| copysets of 16 that all owners share at random (not built; by argument) | as for 16 | 4,968 | as for 16 | as random | as for 16 |

With no bursts, copysets with a successor win by about six times on two measures, and cost under 2% on the third. Without one they are worth nothing within months. Random placement needs no code of its own: it is a copyset of one sector.

We took 16 because `production` has since doubled its sectors. Sixteen whole ones are 8.6 GB, which one successor seals in about 20 minutes, and which already raises a file's chance of loss by a tenth.

## What it costs

**The flood.** One run of each, with `cargo xtask flood --ledger`. The runs in a row lose different amounts, because copysets change the made-up ledger.

| | random | 16, waiting for the last successors | 16, and idle nodes take the last |
|---|---|---|---|
| `--nodes 300 --idlers 3 --appends-per-s 0.42` | 14.6 h for 80.4 TB | 15.0 h for 79.9 TB | **14.5 h** for 79.9 TB |
| `--nodes 60 --idlers 1 --appends-per-s 0.08` | 15.2 h for 16.2 TB | 15.7 h for 16.3 TB | **15.4 h** for 16.3 TB |

So the last column takes as long for each byte as random placement does. With these options both are over 14 hours, and we did not run 3,000 nodes. Scattering the last copysets of a region's flood adds about 1% to the trios, by arithmetic. Only these runs reach that rule; no test does.

**State.** A copyset's row lists its sectors, which is about 250 MB at full size, by arithmetic.

**A slow successor** holds a whole copyset. It loses the rest once a second attempt overtakes it, but one that finishes each repair just before that can stretch a lone copyset to half an hour, and one in a flood to two hours.

## Can anyone choose?

This is argument and two tests, and has had no independent check. A lucky draw now wins 16 sectors, so it must not be had for one fee.

- A sector uses up its copyset's turn even if it is closed empty, so a disliked trio costs all 16 fees.
- A new key's copysets start at one sector, and are never promised more than the key has already opened. Abandoning keys can so at best about halve the fees for each sector on a wanted trio.
- A trio is drawn again early if one of its nodes is silent, full or out of pads. A gang can use that to leave trios in which it has only one or two nodes, and an owner can use it by paying for every free pad of a node.
  The new trio gets only the sectors that the old one had left.
- A node that declines a repair rests for a window, as before, and never gets more of what it wants than by accepting everything.
- An owner can foresee which trio its next sector gets. It could already choose among its open sectors.

## What we got wrong

- **The front of the queue.** A slot looks at 1,024 queued replicas, and those could all be waiting for a few busy successors. They are now set aside at the back, and each successor fetches its own.
- **Small networks.** At first a copyset could be a 64th of a node. The test of a small flood, with 420 replicas on each of 45 nodes, then failed: 3.3 hours against 2.8, and one survivor got 1.68 even shares. The limit is now a 256th,
  which leaves that network with no copysets. Copysets of four, at 1,024 replicas with that test's other options, took 4.07 hours against 4.02, and gave 1.48 shares against 1.44.

## Checking the model

Each row is one run of `--check`, with its 95% bounds. In the first four the network grew from empty, so most copysets were smaller than the model took them to be.

| | the ledger lost | the model predicted | |
|---|---|---|---|
| copysets of 8, with a tenth of the losses behind maintenance | 312 ± 92 | 450 | **failed.** The ledger refused maintenance that came too soon after a node's last, and the model did not |
| the same, with none behind maintenance and twice the losses | 1,481 ± 271 | 1,459 | |
| the first again, with all maintenance granted | 360 ± 86 | 450 | **failed,** narrowly. The model lets a node be lost again while it is still lost, which may explain a third of the gap |
| random placement, with a tenth behind maintenance | 473 ± 64 | 469 | |
| copysets of 16 | 1,477 ± 291 | 1,449 | |
| copysets of 16, with regions and bursts | 368 ± 198 | 285 | only 19 losses, so this is a weak check |
| copysets of 16, with a tenth behind maintenance | 752 ± 203 | 944 | just within the bounds |

With copysets and hidden losses together, the model was a quarter too high in both runs that granted all maintenance. That errs on the safe side, and we have not found the whole cause.

The ledger's random histories and 200 seeds of the simulation, with outages, also passed in a scratch build in which every sector went into a copyset of 16. As they are committed, their networks are too small to have any.
