# Unreadable replicas and lost segments

**The problem.** An independent check flipped one bit of the same segment on all three nodes. Verifiers found each replica unreadable, and at the next sweep each passed again, was paid, and was
never repaired. In another run two holders died and the survivor had one bad segment. No repairer could fetch all 24, so none was repaired, and the other 97 files died with that node.
Reading the code showed two more: the last holder could refuse repairers and keep its pay, and an old copy was deleted when its replacement had only been sampled.

**Why the earlier checks missed it.** They corrupted whole files, so that every opening failed, or flipped one bit on one node, which healed from a peer. A flipped bit spoils one of the 512 blocks of a
`production` segment for openings, but all of the segment for reads. With six openings a window over 24 segments, proofs find it about once in 2,000 windows. No test combined that small a hole with the
lack of a healthy peer. One ledger test even required a replica to pass again after a failed read, because the rule was written for a node that will not serve and not for one that cannot.

## What the ledger records

One table has a row for each damaged sector: its lost segments, and for each replica the unreadable segments, those of them that verifiers confirmed, and the placeholders. Each is a bitmap.
Putting even one bitmap in every holding would have cost 60 million of them. A second table lists retired copies, and grows with the decode backlog: about 4 million rows in a full-sized flood.

**Rechecks are the ledger's idea, not the node's.** A node could have asked for one after healing, which would spare verifiers the hopeless ones. But a node that failed a read only because it was
overloaded has nothing to heal and would never ask. So a recheck opens whenever an unreadable replica is picked, at most 16 for each node, at the pace of demands.

## A replica without a segment

| option | |
|---|---|
| Leave a hole, and skip it in challenges | Every pick would depend on a per-replica mask, and so would pay, collateral, room and the node's store. A repairer would have something to gain from a loss. |
| Shrink the sector | It changes the data root and the indices that receipts name. |
| **Seal zeros in its place** | Challenges, pay and storage are unchanged. Only the decode check and the choice of a segment to read need to know. The margin already assumes an attacker who has the plaintext. |

The price is that the owner keeps paying for the placeholder, which is 4% of a full sector.

## When a segment counts as lost

Waiting for every holder's answer would wait for ever on a dead one, while the survivor's other segments have one copy. So a holder that is silent and due is not waited for, and the loss is made
harmless instead: every copy that might hold the segment is retired and not released, and the loss is undone when one serves it. What owners are told changes only on a successful read. What a new
repair leaves out is worked out afresh, so a holder that has just come back is asked before anything is left out.

**A wrong first idea** was to call off running repairs when a segment is lost, or to change their terms. A repairer may have fetched that segment just before it rotted. Calling it off would delete
the last good copy, and changing its terms would make its true segment a forgery. So terms never change, and a repairer that lacks only lost segments declines. That wastes one seal of the sector.

**Retired copies take room.** At first the ledger freed a node's room when its replica was replaced. After a flood, a returning region would have looked empty for the days that the backlog takes,
with full disks. Their size is now taken off the node's capacity.

**Roots.** A node that has lost one segment's record cannot list the sector's roots, and verifiers began every read with that list. They would have found all its segments unreadable. They now take
the list from other holders, combining partial lists if they must. A demanded segment comes with the list too, since a holder can refuse a repairer that as well.

## Left open

- If no holder has the record of some root, nothing can be checked against the ledger, and the sector is not repaired. The ledger [has since come to keep every root](bug-partial-survivor-stranded.md).
- A repairer that is left with part of a sector when the last holder dies declines, and its part is released. That has [since been fixed](bug-unfinished-repair-released.md).
- Nothing proves or pays for a retired copy.
