# Five promises that verdicts do not keep

The ledger's `limits` tests assert what does hold for each. These arguments were later tested in [the check of the limits](checking-the-limits.md), which narrowed two of them.

## An outage of the verifiers costs honest nodes a window, and a gang keeps its collateral

These are one problem. Take two runs. In the first, over three quarters of the nodes ignore every slot that asks one of them for a leaf that it lacks. In the second, all nodes are honest, and the network drops the same packets.
The verifiers receive the same bytes at the same times in both, so any rule gives both the same result.

- In the first run the replica must be marked within a window and the grace, and should be repaired at its node's expense.
- In the second it must not be marked, repaired or charged.

No rule does both. The ledger marks it, so that no cheater passes, and neither repairs nor charges it, so that no outage destroys anything. We looked again at the ways round this.

| idea | why it fails |
|---|---|
| Delay the verdict, and ask for the same leaves once the link is back | The node has seen the leaves and has had time to seal them again |
| Draw a whole further window for each outage | It is sound, but a gang or a flapping link then keeps every window open, so nobody is marked or paid |
| Notice that the outages follow one replica's draws | The gang adds outages at other times, and whoever controls the network can drop just the slots that ask for one honest replica |
| Tell them apart by roll calls | Roll calls show outages that a slot misses, but a gang of that size can ignore those too |
| Have nodes vouch for one another | Any number of nodes may lie |
| Repair whatever keeps going unheard, at nobody's expense | A flapping link would then rebuild every replica in the network, which is the [harm that short outages did](bug-short-outages-cost-collateral.md) |

## Conspirators pass with one copy until their seal is due

Copies are proved distinct only by work that takes longer than a deadline and depends on both the data and the node. A receipt that comes sooner than that work can be done rests on bytes that can be computed within a deadline, from the data and from what the node prepared beforehand.
So no challenge can tell three masked copies from three pads and one copy. The only fix is for the receipt to wait for the seal, and a lab can have that with `put --wait-sealed`.

Delaying the verdict of every node that has a masked segment would not help: conspirators that seal at the deadline would pass those windows afterwards, and a busy node would always have its verdicts late.
Windows that close after the deadline [no longer pass](bug-unchecked-seals-passed.md).

## A small hole is found in fewer than 99% of windows

A node that lacks a share s of its leaves escapes n random draws with probability about e^(-sn), so 99% takes 4.6/s draws. For one missing leaf that means reading nearly every leaf in every window: 4 TB in 30 minutes, or 2.2 GB/s from each node.
Any affordable number of draws leaves some size of hole that usually escapes. An erasure code inside each replica would make small holes harmless, but would change every sealed byte and take more space.

The first of the [three cases in which hiding a loss saves a little](outages.md#hiding-a-loss) is the same limit: damage that no draw finds keeps earning. The other two save at most a repair fee or a day in the seat, or the charge in a term's last two windows.
Closing them means charging a silent node before it is due, which would charge honest nodes for maintenance and short outages.

## A node that is always just late has no verdict while verifiers stall

A right proof that is late by no more than the verifiers' own stalls may have been on time. Passing it would give a cheater that much longer to seal, and failing it would blame an honest node for the verifiers' trouble.
So the ledger draws that part again, and [delays the node's verdict and pay](../docs/design/protocol.md#rounds) until an answer is clear. While the stalls last, that can be longer than a window and the grace.
The test is `a_node_that_is_always_just_late_has_no_verdict_or_pay_until_it_answers_clearly`.
