# Closing the abuses

[A review](protocol-review.md) left seven ways to be a nuisance at the ledger and the gateway. The figures here are arithmetic, unless a test is named.
The tests are `cargo test -p ledger -- fees dealing membership`, and those named below.

## Free transactions

A rejected transaction should change nothing, and nodes have no accounts to pay from. But a flood is made of rejected transactions.

| option | trouble |
|---|---|
| a fee on what applies | the flood is rejected, and free |
| a fee on everything | a mistake costs money, and every node needs an account that can run dry |
| a least balance, or a deposit while the outcome is kept | a large customer has the capital anyway: at 10,000 credits a KiB, three days of the network's income fills every block for ever |
| an allowance for each key | keys are bought once, and their allowances add up for ever |
| **free room in each slot, and a fee beyond it** | a flood can take the free room, and then everyone pays |

The last needs one counter. Honest use takes under a tenth of the room, so it never pays. In a flood an append pays 1% more, and filling the blocks costs the attacker
20 million credits a second, which is over twenty times the network's income. A commit is free only if it is owed and will apply: the first draft let a node repeat a wrong one.
At first a rejected transaction paid too, which broke the rule above. Now one that would be rejected is told `Busy` in a crowded slot, and gets its reason when there is free room.
Telling it the reason at once would not do: with no outcome on the ledger, it might still apply later.
A key with no credit, such as an operator that has staked it all, waits for free room while a flood lasts. But a gateway with none must still start, to serve reads. So closing an open sector is free,
which happens once for each opening's fee, and so is taking a lease, once a window. Keeping one is not: every two slots for every key that was ever bought, that would fill the blocks. A lease that has lapsed can be kept later.

Whether it would be rejected is found by a trial on a copy of the ledger, which nobody pays for. With 3,000 nodes, on a busy machine and in the `dev` profile (`cargo run -p ledger --example trials`):

| a transaction that fails its trial | one, with its signature | a full block |
|---|---|---|
| a transfer | 53 to 59 µs | 0.9 s |
| an opening that only crowding makes too dear | 315 µs | 4.6 s |
| the same, now that its price is checked before a place is looked for | 87 µs | 1.0 s |

The copy costs next to nothing, and only an opening looks at every node. So a trial is no worse than the signature before it, and needs no ration of its own.

## Short sectors

A cap alone lets a payer use up the network for 21,000 credits a sector. Charging every sector as a full one would tax the short sectors that faults and quiet gateways leave.
So the cap is 30,000 on `production`, which is 100 reads a second, and the fee rises only past 70% of it, which is above the 20,000 of the full size. At 90% it has doubled eight times
and placement stops. The last tenth is more than a lost region needs. A network that honestly grows that far pays the same, and should add nodes.

## Idling on a repair

The ledger sees the same thing from a slow node, an idle one, and one whose sources are down. Any fine falls on the honest too, and a shorter `repair_ticks` throws away their work
just when all are overloaded. So nothing is taken away: **a second node is asked, and the first to finish wins.**

| when to ask | trouble |
|---|---|
| after a fixed short time | in a crowded flood every repair is late, and the work doubles |
| after twice the usual time | a lone lost replica has no usual time, and twice is all the slack that the stated time has |
| **soon among the last few, and otherwise after a quarter of `repair_ticks`** | the last few are often made twice |

One idle node has only `repairs_per_node`, so its repairs end up as the last few. In the test that takes 8 slots at most, where `repair_ticks` is 600.

Declining brought a node a fresh draw at once, so it could shop for its friends' sectors. Now it is the last choice for a window, and each draw counts against its share. We first
barred it for that window, and three older tests failed: where every node had declined a sector with no source, all repair stopped. Withholding a sample is the same as declining,
and a fake that is not withheld is found by the backlog, so no fine is needed there either.

The price: if the only node of a third region idles, or is slow enough to be overtaken, sectors settle for three operators in two regions. The stated time is a promise, and the region is not.

For appends the gateway already left one laggard. It now leaves two or [three](moving-early.md#when-to-suspect) as well (`hostile::an_upload_does_not_wait`).

## Hanging on an inspection

A verifier has memory for 96 admitted segments, and a node's place is held until it sends. With four appends of six segments each, four nodes held them all. Now a node has six places over all of its appends
(`a_dozen_nodes_whose…`), which at 80 ms a round trip is still 75 segments a second. A shorter timeout would not do: a node can send just inside any, or cancel its own appends before it.
Twelve nodes together can still take all 48 of a verifier's examinations, for a refusal's fee each.

## Serving only verifiers

| option | trouble |
|---|---|
| verifiers hide behind fresh keys | such a key has no grant, and one that borrowed the owner's could spend its credit |
| verifiers relay a lab's reads | a node knows when its inspection is due, and can refuse all others |
| a relay that fails orders an inspection | the node serves the inspection, and the lab still has nothing |
| **the owner pays for an inspection, and gets that inspection's bytes** | a block's wait and 3,000 credits for each segment, which is 3% of its price on `production` |

The last leaves the node nothing to tell apart: f+1 must find the segment sound, so an honest verifier holds it. Verifiers keep it until it is collected, since a node that knew how long the
owner waits could answer just after. A gateway demands only when all three nodes have failed it, and four at a time, so ordinary reads are as they were. A read that is bound to fail may now take 10 s longer to do so.

Nobody can use this to get an honest node faulted. The owner's word counts for nothing; the node is asked for one segment at a time, out of the verifiers' share and not the labs'; and it has the same half window.
A refusal faults only that replica, and is kept out of the count that faults them all. Otherwise an owner who found one rotten segment could demand it four times (`cargo test -p ledger demands`).
The first draft missed a way round: a demand takes no seal, so a payer with nodes of its own could have sent each verifier 1.3 GB/s, and with their links full honest nodes miss deadlines. A verifier now begins ten a second.

The fee is not taken from the node, which may be honest and merely cut off from that gateway. So a node that refuses labs while the other two serve them is still paid. After eight unserved reads in a row a gateway uses
its sectors last (`reading::nodes_that_refuse`). A tenant whose reads fail on all three nodes spends its gateway's credit, at four demands at a time.

## The leaving node

A hand-over forfeited if the replica was not passing at a moment that the new node chose. Now it forfeits only if it is due, like any other, and a failing replica is not handed over
until it passes again or falls due. What notice can still excuse is a loss so fresh that no opening has missed before the hand-over begins.

## Former verifiers

f+1 former founders answered first, and a client looked for a later committee only when a call failed. Now it looks before its first question, until 2f+1 say that there is none or all
have had three seconds. One honest founder among them is enough, unless 2f+1 lie (`former_verifiers_that_lie`). It costs a round trip at each start.

## Padding

A tenant's price is fixed before its segment is packed, since it is part of the entry. Billing its share of the padding afterwards would make prices depend on the neighbours,
and a least price for each period can be dodged by opening the period with a write that fails. A least size for each write has no state, so that is what a gateway can set.
It is off by default: on a busy gateway there is little padding, and small files would be overcharged.
