# Nodes that fake an outage

**The problem.** A verifier that heard from under a quarter of the nodes assumed that it was cut off, and abstained. The slot then did not count and was drawn again, and nothing remembered it.
So a gang of over three quarters of the nodes could fall silent whenever one member was asked for a leaf that it lacked, and go on until it got a draw that it liked.
An independent check of 77e804c saw such a node pass 36 of 36 windows.

**Why our checks missed it.** We knew that three quarters of the nodes could void a slot, and wrote it down as a way to delay windows. We never asked whether they could choose *which* slots.
The simulation had at most two cheaters among nine nodes, the model check had one node and treated every abstention as the verifier's own trouble, and `cargo xtask cheat` added honest nodes on purpose so that verifiers would not abstain.

## The options

All the nodes may collude, so a verifier cannot tell a gang from a cut cable. Whatever we do to one, we do to the other. Only the last option was built, and the figures for the others are arithmetic.

| option | trouble |
|---|---|
| ask for the same leaves again | the node has seen them, and reseals in the meantime |
| call the roll first, and draw only if the nodes answer | an outage that begins after the roll call still has to be judged, and a link that comes and goes would cost collateral |
| start the window again | the gang waits for a lucky window, one in 150, and then passes it. It never fails one |
| add a whole window of draws for each outage | sound (a cheater gets through with probability 0.70%, not 0.67%), and costs honest nodes nothing. But more than one outage a window means that no window ever closes, so pay and repair stop for all |
| delay the verdict until later windows are clean | one clean window may pay for at most one other, or the cheater is paid in the end. Its verdicts and its payers' refunds would wait for ever |
| treat it as any other miss | outages in four windows of sixteen would cost collateral and start repairs everywhere |
| **mark what was asked as faulty and unpaid, without a strike** | a real outage costs honest nodes some pay, and their pass for one window |

## The rule

A verifier that may be cut off no longer abstains. It says yes and no to what it did receive, and reports the other nodes as `Unheard`. Its report does not help the slot to count, so windows still wait for an outage to end.
If an opening neither passes nor fails, but f+1 verifiers said no or unheard to it, all the replicas that the slot asked of that node are faulty for the window, and their pay goes back.
Only the other kinds of fault are *strikes*, which change a replica's health and lead to repair.

So a miss costs the window whenever f+1 honest verifiers were running and had a fresh beacon, and nothing that a node sends or withholds affects either.
A verifier that stalled still abstains, even if it also heard nobody, so its slowness costs nodes nothing.

A window in which a node went unheard is also not counted as evidence of its replicas' health. Under a gang their proofs therefore go stale, and labs are told.

**The end of an outage.** The first batch of chaos runs broke this rule twice in four tries. When the links came back, the challenges that were on their way were answered late, so the verifiers no longer
looked cut off and nearly every node got a strike. For a replica with two earlier strikes, that cost collateral. A verifier now also reports misses as `Unheard` for a short while after a slot in which it was cut off:
29 s on `production`, and 4.5 s on `rig`. An outage that *begins* in the middle of a slot can still give one strike to the replicas that this slot asked for.

**The price.** On `production` a slot asks for about 1 in 150 of a node's replicas. An outage of a minute costs honest nodes about 18% of one window's pay, and no outage can cost more than one window's, since the window stays open.
The gang keeps its collateral and its holes, but loses about five slots' pay, for every member, in each window in which it hides one replica. What it hides is not repaired, so `a_hole_is_repaired_although_every_node_falls_silent_when_it_is_drawn` is expected to fail.

## Other ways to have a challenge forgotten

| way | now |
|---|---|
| silence towards some verifiers, while owning up to others | noes and unheards are added together, for each opening |
| an isolated verifier dropped the wrong openings that it had received | it reports them |
| silence in a make-up lap, or while in debt | the same rule. It also fails the windows that the replica owed |
| a first challenge | it is still drawn again. The segments are decoded in full, so a second chance is worth nothing |
| silence that meets a sudden stall of f+1 verifiers | **open**, and [bounded](abstention.md#stalls) unless the cheater can cause the stalls, say by flooding their links. Closing it would charge nodes for verifiers' slowness |
| a liar that holds back its share while another verifier is down, so that the beacon goes stale | **open**. It takes more than f faults |

## How it is tested

| | old rule | new rule |
|---|---|---|
| `cargo xtask cheat fake-outage --windows 3`: twelve real colluders and three honest nodes | the gang failed 0 of 36 windows | 36 of 36, and the honest nodes 0 of 9 |
| `cargo xtask sim --gang`: seven to nine nodes of nine, with the usual faults and liars | 127 of 200 seeds broke `NoSecondChance` | 0 of 1,500 |

`cheating_nodes` has all the nodes collude. The model check of judging has verifiers that hear nobody, and finds a counter-example both if they abstain and if they say no.

The simulation's `HonestNeverFaulted` had to change, since it allowed no fault at all for a verifier's outage. It now allows `Unheard`, only from a verifier that really was cut off, and a failed verdict only for as many replicas as were asked for while f+1 verifiers were cut off or Byzantine,
wholly for that cause, and with no replica left failing. That happened in 40 of 2,000 ordinary seeds.

| bug, planted with `cargo xtask plant --sim` | seeds that object |
|---|---|
| unheard nodes are forgotten when the slot does not count, which is the old rule | 69 of 100 |
| going unheard is a strike | 9 of 300 |
| a debtor is asked for nothing, so its debts pass as if its replicas had left | 31 of 1,000, and 0 with the earlier checker |

The last row is a gap that [an earlier check](final-check.md) found in `NoSecondChance`: it waived its count of slots for a debtor that was asked for nothing in the latest window. It counts them again, and also asks the ledger whether a replica has really left.
The real rule does pass the debt of a replica that has ended or moved, if its node then answers in time. No seed reaches that with all of a node's replicas, and the checker would object to one that did.
