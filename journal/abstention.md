# When a verifier abstains, and what a void costs

**The problem.** A no is final and costs a node its pay, so our slowness must never cause one. But a void is drawn again, which is a second
chance, so a cheater must not be able to cause that. And one node's trouble must not be everyone's.

The first design abstained from whole slots, and repeated a slot whole if anything in it was void. With one core for each network,
[78 of 200 storms](chaos.md#starved-verifiers) missed their time limits: one late node halted every window. At 3,000 nodes, with one
challenge in 1,000 void, 95% of slots would have been repeated. It also rationed its excuses, so an honest node could get a no for our stall.

## What must be true

A cheater that is hit in a slot has three moves: own up, stay silent, or reseal and come late. The 99% survives voids only if **none of the
three makes a void more likely than an honest answer would**. Counting voids cannot enforce that: a node that is short of one replica needs
about five in a window of 900 slots, and an honest one may well have three. So the rules make it so:

1. **Only leaves that were seen are excused.** A verifier abstains on one node only for openings that were right, and late by no more than its own
   stalls. It listens for two deadlines at most and a beacon may be one old, so they took under three, against a seal of four.
2. **A verifier says yes only where it could have said no.** If it stalls too much to give a silent node a full deadline, it sits the whole slot out.
3. **A slot counts only if 2f+1 took part.** Then f+1 of them are honest, and fail any miss. Before, a liar and one honest verifier could pass a
   friend when it had the leaves, and the liar could void the slot when it had not. We found this on paper, and the model check then showed it.

So a node that is void in a slot that counts **has its data**. Nothing needs repair, and the only question left is whether it was in time.

## Stalls

The rules of rounds must be polled every 10 ms, on the runtime that sends challenges and stamps proofs. Any lateness over 3 ms is a stall, whether
the process was paused, starved or busy. A pause longer than a deadline counts for one more, and so does the start, because connections must be made again.

We used to add up every stall. But while a challenge is on the wire or with the node, our stalls cost it nothing: it waits for us only a few times.
So the time lost is now the **16 longest** stalls, which leaves room for a new connection. That is an estimate from counting wake-ups, not a bound
that we enforce, and stalls are seen to within a tick. A node's *own time* is what is left.

| what came | we say |
|---|---|
| a proof within the deadline | what its openings deserve |
| a later proof, within a deadline of its own time | no to its wrong openings, and nothing about the rest |
| a reply that is no proof of this challenge | no |
| anything else, if it had a deadline of its own time while we listened | no |
| anything else | nothing, about the whole slot |

A stall that is long enough to [hide an outage](bug-pause-hides-an-outage.md) makes that no an "unheard", which fails the window but is no strike.

Lengthening the deadline itself would pass late proofs: the stall may have come before the node was even late.

| how long to listen | trouble |
|---|---|
| always 1.25 deadlines | a verifier that loses a fifth of its time can never say no |
| always 2, and report only then | rule 2 holds exactly, but every report is slow, and so is the end of each window |
| until the node has had its time, however long | a reseal fits in, and is excused |
| **1.25, but 2 for 32 deadlines after a bad spell** | rule 2 has a gap |

A bad spell is an eighth of a deadline lost within one. After it the verifier is *wary*: it also holds its report until a silent node would have had its time.
A calm one reports as soon as all have answered, so a cheater that stays silent can gamble on a sudden stall. That can pay in at most 1.25 deadlines of 33 at each
verifier. With one verifier of four down and one lying, and the other two stalling in the worst pattern, e^−5 becomes e^−4.6, just 1%. A cheater that can stall f+1 honest verifiers
at will is outside the promise.

## Making up

| option | trouble |
|---|---|
| add the void part to the node's next slot | doubles a load that is already half a disk, so our slowness could cause its miss |
| close the window at once, and carry every void over | any stall would delay some verdicts by a whole window |
| **further laps at the window's end, in which each node is asked for its own void parts** | the window is longer by a few slots |

A lap has as many slots as the deepest debt, up to the number that are open at once: 7 on `production`, 3 on `rig`. Nodes that owe nothing get an empty challenge, which shows
that we are not cut off. A slot that does not count is repeated, in any lap, and uses up nothing.

While more than half of the nodes owe something, the trouble is ours and the laps go on. For a minority there are four, and what is still void then becomes [a debt](#debts). The prices:

- A node that aims just late, while f+1 verifiers keep stalling, lengthens a window by four laps: about 100 s of 1,800 on `production`, and 16 s of 20 on `rig`. Each try risks a no.
  More than half of the nodes together can hold it for as long as the stalls last.
- With one verifier down, a second that sits out makes the slot wait. Before, two reports were enough.

These times are arithmetic. Only the last option in each table was built.

## Debts

At first what was still void after four laps was *unproven*: not passed, not paid and not faulty. That was a third outcome where the promise has two, and it took an honest node's pay for our stalls.

| option | trouble |
|---|---|
| call it a fault | our stalls would cost collateral |
| call it a pass, since the leaves were seen | it may have been late, and late proofs must not count |
| keep the window open | with one verifier down, a liar and a node that is in time for just one of the other two make a void at will. That would stop pay and repair for all, as in [the storms](chaos.md#starved-verifiers) |
| ask for the old parts in later windows' laps | needs the old roster, and a debt can grow by 900 parts a window and shrink by 28 |
| hold back everyone's verdicts until that node's is in | keeps the list in order, but lets one node hide a cheater's verdict for good |
| **delay that node's verdict, and let each replica's next sweep make it up** | one proof stands for more than one window; verdicts can arrive out of order |

Only the last was built. A debt is one row for a replica, however many windows it spans, and its pay stays in escrow. It adds no read to the node's disk. The 99% does not rest on the make-up at all:
the void slot's draws were opened too soon for a reseal, or they would have failed. The make-up only shows that the node can be in time.

In `cargo xtask sim --runs 2000`, 47 runs reached a delayed verdict, and each got it once the faults stopped.

- The verdict comes when the next window closes, at the soonest. A node that stays void has none, and no pay, for as long as that lasts. Its misses are marked and repaired meanwhile.
- A node that dies before its make-up is faulty in the delayed window too, as it would have been in a lap. For repair that counts as one fault.
- A replica that ends or moves while in debt cannot be asked again, so it goes by whether its node answers in time. Keeping it would have needed a second roster, and someone to pay for it.

## Being cut off

A verifier that hears from under a quarter of the nodes believed present, or from none, used to abstain from the slot, so three quarters of the nodes together could void one. It now [reports the others as unheard](fake-outages.md). A first challenge asks one
node and cannot tell, so it goes by the latest slot. It needs only f+1 to take part, since its segments are decoded in full anyway.

## Inspections

"Undelivered" is also a no, and for a repaired replica it costs the collateral. Its clock runs only while the node answers
slots and we are level, unstalled and have lately had a slot in which we were not cut off; it starts again with each segment that arrives; and it needs three real
failures. It takes half a window for an admission or a read, and three windows in the backlog, but never less than twice
the time that we need to notice being cut off. "Busy" counts as a failure,
or a node could say it for ever. Only bytes that are under the committed root can be "forged": anything else may be a bad disk.

`cargo xtask test abstention make_ups model_of_judging` and `cargo test -p verifier --test inspections` hold each of these rules.
