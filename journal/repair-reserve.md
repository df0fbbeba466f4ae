# The repair reserve, and who assigns regions

## The problem

An independent check filled a network of 12 nodes with honest uploads and killed one node. Of its 40 replicas, 31 had nowhere to go.
New sectors stopped at 90% of `node_replicas`, but nothing held back disk space or collateral, and a node of 4 TB runs out of space at 65% of its replicas.

The same check registered one node among 60 with a region that it had made up. Placement prefers a third region, so that node got a replica of 100 sectors out of 100.

Our own tests missed both. Every test network had far more room than data, and every node told the truth about its region.

## Options for the reserve

| option | why not, or why |
|---|---|
| Keep 10% of the bytes free as well | It covers a region only when there are more than ten. With four regions a quarter of all replicas must move. |
| Refuse a sector when the free space outside the largest region, summed, is too small | The sum is not enough. With four operators, each lost replica has exactly one node that may take it, so that node needs the room. |
| **Keep the largest failure domain's share free on every node** | Chosen. If that share is s, the domain holds at most s(1−s) of the capacity, and the others have s(1−s) free. |

The share is taken over usable segments (the smaller of disk and collateral) and over replica counts, for regions and for operators, and the largest decides.
We add 5% because replicas cannot be split. Only nodes that answer are counted, so the reserve grows after a region is lost. The opening fee uses all registered nodes, so that an outage raises no price.

| regions of equal size | reserve | disk needed for 4 TB of replicas |
|---|---|---|
| 2 | 55% | 8.9 TB |
| 4 | 30% | 5.7 TB |
| 15 | 12% | 4.5 TB |

The first version computed the shares for every `OpenSector`, and an independent check found that a rejected one then cost each verifier 1.8 ms at 3,000 nodes, for free. They are now computed once a slot.

The reserve is capped at `max_reserve_percent`. Without a cap, one operator who staked on a huge capacity could stop all uploads. A region with more than half of the capacity is therefore not fully
covered, and neither is a network whose reserve a repair has just used. `status` computes the shortfall from the actual holdings and warns of it.

The five tests in `crates/ledger/tests/rules/reserve.rs` fill a network until it refuses, lose its largest domain, and require a full repair. All five fail with the cap set to zero.
The cheating experiments set it to zero on purpose, because they control each node's replica count by filling its disk.

## Regions

The treasury already admits operators, so it now admits them for a number of nodes in a named region, and a node can register only there. No proof can check a location, so this moves the trust
to the party that the network already trusts. We did not change the preference for a third region: a small region that the treasury has confirmed does make its sectors safer.

A node cannot be moved to another region afterwards, because its existing sectors were placed by the old one. It must leave and register again.

## Rotating the treasury's key

Rotation takes two transactions: the old key names the new one, and the new one accepts. One transaction would let a mistyped key leave the network without a treasury.
It does not help once the only key is lost, or if a thief rotates first.
