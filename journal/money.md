# Money: one escrow, paid for each node, refunded for each fault

**The problem.** Sixty million replicas earn something every half hour. Touching each of them when a window closes would stall
receipts for many seconds, and an escrow for each sector would have to be touched in just that way.

**What we do.** There is one pool. An append puts in its whole price. A window pays each node for the segments on its roster,
which is one multiplication. A replica's first miss in a window sends its pay back to the payer there and then, so even in an
outage that work is spread over the window. The pool must always equal what all sectors are still owed, to the credit, and the
random histories recompute that after every step.

The same goes for faults: a replica's last 16 windows are stored with the window of its last fault, and shifted only when read.

## Does cheating pay?

Dropping data frees disk that could earn elsewhere, so the measure is pay for each byte still kept. With 100 replicas, for 10
windows, and nobody to repair onto, which is the cheater's best case
(`cargo test -p ledger dropping -- --nocapture`):

| share dropped | kept | pay, holes in every replica | pay, whole replicas |
|---|---|---|---|
| 1% | 99% | 93.9% | 99% |
| 5% | 95% | 73.3% | 95% |
| 25% | 75% | 21.2% | 75% |
| 50% | 50% | 3.9% | 50% |
| 90% | 10% | 0% | 10% |

Holes cost about six times what they save, since a replica is opened six times a window. Dropping whole replicas only breaks even
on pay; what makes it a loss is the collateral, 3,000 windows' pay on the built-in profiles, which goes to the node that repairs it.
A node that still has the copy can now [get back all but 48 of them](outages.md).

SEALSTACK, uploading one's own replica as a file, pays three replicas' price to get back at most 98% of it, even if all three
nodes are one's own. Nothing rewards capacity, so there is nothing else to collect.

## Pay that waits

A repaired replica counts after a one-segment sample, and its pay waits for the full decode. In a flood that is four million
replicas, too many to visit at each window. So a node has one sum withheld and a count of unchecked segments, and each decode
releases its share of the sum. That is exact in total, and can be a little early or late for one replica.

## Left open

- A node that accepts appends and never commits loses nothing, because a gateway could frame it by not sending the bytes.
  Gateways route around such a node and pay the refusal fee.
- Transactions pay only [in a crowded slot](abuses.md#free-transactions).
