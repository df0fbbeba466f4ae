# What an outage costs

**The problem.** A replica's whole collateral went to its repairer as soon as it was replaced. On `production` a 90-minute outage cost 92% of a collateral that is worth over two months' pay, and missing 2% of
slots for a day cost 44%, though nothing had been lost. Repair cannot wait to learn whether a silent node still has its disk. The forfeit can.

| option | trouble |
|---|---|
| wait longer before repairing | every real loss is exposed for as long |
| give the returning node its seats back | the new node has sealed for nothing, and a seat would have two claimants |
| give the collateral back when the node answers again | an empty disk answers too |
| a first challenge of each old copy | it passes a copy that has a bad bit in every segment. And a node that misses slots would need second chances |
| open a full decode at once, for when the node is back | a node that returns with an empty disk would fill the verifiers' backlog with cases that each take three windows to fail |
| **the node offers what it has, and verifiers decode all of it, once** | it sends every byte twice |

The last reuses the backlog and the retired copies, and adds no kind of proof. [The rules](../docs/design/protocol.md#outages-and-maintenance) have two numbers.

- **The fee is one day's pay,** 48 of the 3,000 credits on a segment. A replica is unpaid until it is replaced, which takes a day at most, so the two together stay within two days' pay.
- **The time is a fixed two weeks.** We first meant to extend one week for as long as the node was being checked. A node that answers one slot in each window could have stretched that to the end of the term.

**State.** A holding is as large as before. A suspension is a row of about 30 bytes and a timer, beside a retired copy that is now kept for up to two weeks. If 5% of the nodes die in a year that is 115,000
of them at a time, and after the loss of a region 4 million, as many as the backlog has. They expire in slots, 512 at a time, and not when a window closes.

## Does cheating pay?

Nothing here pays for a window or passes one. Verdicts and pay still need a timely proof of each window's challenge, so the table in [money.md](money.md#does-cheating-pay) stands: it was made with no forfeits at all.
Redemption only gives back what the node put in, less the fee, and giving notice has always given back all of it. **So whatever a node does and then redeems, it would have done better to give notice.**

**Holding nothing, and sealing it all again.** The decode has no deadline, so this works for a node that can get the plaintext. Peers do not serve a retired node, so it needs a friend, or a copy that takes as much room as the one that it dropped.
It escapes a window with probability 0.7% at best, so before it is replaced it gains 0.03 windows' pay, and then pays 48 and a seal of every byte.
In `cargo test -p ledger redemption::dropping -- --nocapture` the cheater has that seal for free, and every redemption succeeds. Over 20 windows, in windows of honest pay:

| dropped | storage that it provided | its gain | the same two, with 8 windows of maintenance |
|---|---|---|---|
| 1% of every replica | 19.8 | 18.2 | 19.8, 18.5 |
| 5% | 13.7 | -16.7 | 17.8, -9.8 |
| 25% | 3.7 | -47.0 | 10.4, -45.2 |
| half of the replicas | 7.6 | -22.1 | 7.6, -22.1 |
| everything | 0 | -48.0 | 0, -48.0 |

An honest node gains 0.98 for each 1 of storage.

| other tries | what stops them |
|---|---|
| Serve a repairer or an owner only when it suits | They demand the segment. A refusal makes the replica unreadable, and one that is still so when it is replaced forfeits everything at once. |
| Fall silent instead, as the last holder | All its replicas go unpaid, and nothing comes back until it has sent verifiers every byte. Before, it had no reason ever to come back. |
| Forge a repair, and be away when it is to be decoded | The same decode finds the forgery, and its withheld pay has gone to the treasury. |
| Never seal, and redeem the masked copy | Only a node that was silent, or gave the replica up in time, can. It pays the fee and loses the replica, and a tail earns nothing. |
| Have friends collect the fees and forfeits | They get what the node paid, and both are unpaid meanwhile (`nodes_that_replace_each_other`). |
| Announce maintenance once it is due, to be spared the fee | Only a repair that begins during maintenance is spared, and that needs a second replica to fail, which costs its own node pay. |
| Hide a loss behind maintenance | It is faulty and unpaid all the same. It gains a day in thirty in which to refill from its peers. |
| Stall the decode, to crowd the backlog | It has 16 cases at most, each is judged once, and the two weeks run on. |

**What became cheaper.** A node can shed a replica that it dislikes for about 52 windows' pay, where that took 3,000. It earns nothing by it, but can save the bandwidth of a sector that is read often, since reads are unpaid.
And a node that really loses a replica in the last two weeks of its term pays only the fee, if the owner has lost nothing. That is 2% of a dead node's collateral.

## Durability

These figures are arithmetic, and [a simulation](../docs/design/durability.md) has since replaced them. Take 20 million sectors, nodes that die independently at λ = 5% a year, and T = 2.5 hours from a death to its repair.

| | sectors lost in a year |
|---|---|
| before, and with redemption: 3λ³T² for each | 0.0006 |
| every node takes its day in thirty, at times unrelated to its death | 0.0008 |
| every death is hidden behind a whole day of maintenance, which adds 6λ³T times a day | 0.012 |

Redemption moves no repair. It leaves a fourth copy for up to two weeks, which its node now has a reason to keep and to bring back; the table gives no credit for that, and charges nothing for operators who take less care.
Maintenance delays only the repair of a sector's first missing replica. Once a second fails, both are due `repair_after` windows later, as if they had failed together.

## Traffic

An unannounced outage causes the same repairs as before. Each moves about three copies: one to the repairer, and one to each of f+1 verifiers. A redemption adds two more, so **an outage from which the nodes return costs two thirds more traffic,** and doubles
the verifiers' decoding. They pace the backlog by the number of suspensions too, which we have not tried at full size.

Maintenance alone causes no repair, where an unannounced day replaced everything. But any two nodes share about 13 sectors, so overlaps do. If every node took a whole day in every thirty at random, 13% of its replicas would be replaced each time, which is 1.6 times a year
for every replica. With four hours a month it is 1% each time. The ledger does not stagger maintenance, and a network whose operators use all of it should.

## Where an honest node can still lose more

- Verifiers do not finish within the two weeks. At 200 Mbit/s a node of 8 TB needs 7.5 days, so it must be back within six, and one of 12 TB within two. Rules 11 [put that forfeit off](bug-returning-node-ran-out-of-time.md).
- Verifiers find a replica unreadable before the node has reported it, and it is replaced before they have read it again.
- A sector's term ends while none of its three replicas is passing. The ledger cannot tell that from loss.
- It has repairs that are not decoded yet. What was withheld for those goes to the treasury when they are replaced, as before.

## The simulation

`cargo xtask sim --outages` adds to each storm a node that is down for most of it, maintenance that it and the cheaters may announce, and redemption by everyone. No promise broke in 2,000 seeds, nor in 1,200 of the other kinds.
An honest node redeemed a copy in 812 of them and a cheater in 31, and 1,316 had a node away in maintenance. No seed reached a failed or an expired redemption, so only the ledger's tests hold those.

| planted bug | seeds of 30 that object |
|---|---|
| a node's word is enough to redeem a copy | 14 |
| a redeemed copy costs no fee | 8 |
| a sound copy forfeits | 6 |

## What went wrong

Keeping the old copy for longer withdrew sealed certificates. A retired tail stood for "the repair of this seat is not decoded yet", so when the new replica was later lost, a segment that had been certified no longer was.
The random histories found it at once. A retired copy now records that it has been superseded.

Seed 3000105, one of 10,000 new ones, found a replica that was replaced for nothing. Its node came back while the repair was lagging, and the hedge that then began was taken for a free hand-over,
so its repairer got no fee. A hedge now inherits the terms of the attempt that it races.

A tail was forfeited at once, with all the collateral on its replica, unless its node had been silent for a whole window. A network test failed for that reason with `repair_after = 2`, and the setting was taken out of it.
An independent check found that the rule was at fault. On `rig`, one outage of just under a window can touch two, and the seal that it delayed is overdue in a third. On `production` it takes a node that keeps restarting.
Now any silent slot in the last 16 windows excuses a tail, and the test has its setting back. A node that will not seal can miss a slot on purpose, but giving the replica up always got it the same terms.

## Hiding a loss

An independent reading of the first rules found that hiding a loss paid. A node that gave a replica up forfeited 3,000 credits for each segment at once. One that kept quiet, made the copy again and redeemed it paid 48, and so did one whose sector ended within two weeks.

| option | trouble |
|---|---|
| a timed challenge of the old copies when the node is back | The node chooses when it is back, and has a week in which to seal |
| forfeit whatever is unredeemed when a term ends | An honest node that is away for a week loses 1% of its collateral that way, which is over half a day's pay more, and the first hole remains |
| **give an admitted loss the terms of a hidden one** | A node that really lost a copy can get its collateral back, by sealing it again and sending it twice |

No check can tell a copy that was kept from one that was made again, so we took the last. What is still forfeited at once is what silence would not have saved either: a forgery, a refusal that verifiers found before the node admitted anything, and a segment that nobody else has.
The last of those stops a node from giving up the only copy, keeping it from its owner, and redeeming it.

Equal charges were not enough, because a hidden loss is charged three windows later, or a day later behind maintenance, and a term may end in between. So the ledger works out when a replica that was given up would have become due, and counts from then.

The first version of this let a node announce maintenance, give up half of its replicas and pay no fee, so that with a free second seal it broke even. The test of dropping data showed that once its cheater could give up.
The fee is now spared only when another replica's failure causes the repair.

`admitting_a_loss_never_costs_more_than_hiding_it` plays both courses in 56 situations, with and without a tail, maintenance, a node to take over, and a free second seal, for terms that end at each distance from the loss. With the tests of dropping data and of gangs above, the argument is:

1. No pay comes without a timely proof, and redemption never returns more than was staked, less the fee. So losing data, by choice or not, is worse than keeping it or giving notice.
2. Once data is lost, admitting that costs no more collateral than hiding it.

It has three limits. Damage that is too small for challenges to find keeps earning until a read finds it, and then forfeits everything. During its own maintenance, a node that reports damage is replaced up to a day sooner than if it had kept quiet, and one that keeps quiet is spared the fee if a second replica happens to fail meanwhile.
And when no other replica passes, giving one up in the last two windows of its term is charged, where silence is not.

The same reading found that a copy with a tail was redeemed by serving its data, so its node need not have kept the segments that it had sealed. Verifiers now decode those against the roots on the ledger, and only read the tail, which earned nothing.

Once a copy that was given up had collateral suspended, that alone kept it, and two tests of keeping a copy until its replacement is decoded no longer tested that. An independent check planted a release that does not wait for the decode, and both passed.
They now settle the collateral first, and both object to it.
