# Forgiving one outage in each window

**The problem.** When the verifiers lost the nodes and still heard each other, every replica that they asked for was faulty for the window. A break of two seconds failed honest nodes.
That rule [stopped a gang from choosing its challenges](fake-outages.md), since verifiers see the same of a gang that falls silent. We had rejected a further window of draws for each outage, because a gang could then keep a window open for ever. A budget of one has no such trouble.

**The rule.** The first outage in a window faults nobody, and the window gets a second lap with a whole window's draws. Later outages are faults as before.
A cheater that lacks a replica must now escape one window's draws, or all of two windows' but for the miss that it hides. That is e^-5 + 5e^-10, or 0.70% in place of 0.67%.

| option | why not |
|---|---|
| Start the window again | The cheater gets two tries, and passes 1.3% of windows |
| A second lap only for the nodes that went unheard | The others would be unchallenged for half an hour |
| Let the unheard nodes owe the parts, as void ones do | What a minority owes becomes a debt, and a debt is made up by a sweep alone, with no draws |
| End the outage at the first slot that counts | A slot that is answered is decided sooner than an earlier one that is not, so a real outage would often look like two |
| Forgive only outages up to some length | No window closes during one, so a mark would tell nobody anything that the stale proofs do not |

**What we nearly missed.** A gang decides when its outage ends, and sees the beacons of the open slots before it answers any. So it can choose some slots to its liking: at most twice as many as are open at a time.
That is 14 of 1,800 on `production`, but with short windows and long deadlines it could be all of them. The lap is longer by that many, so the odds hold on every profile.

**The cost.** A window with an outage lasts twice as long. Nodes are paid by the window and terms are counted in windows, so they earn the same for a file, half an hour later. A dead node's repair is later by as much.
A gang, or a link that breaks in every window, can halve the rate of windows. It could already stop them.

The second lap is a whole sweep, so proofs are dated from its start. `audit` passes again as soon as that window has closed, and no longer needs the next.

**What remains.** A second outage in the same window, over 14 seconds after the first on `production`, still costs the replicas that it asked for their pass.

**Tests.** `crates/ledger/tests/rules/outages.rs` has the rule. `odds` plays each cheater in a gang that is granted every slot that it could choose. Over 10,000 windows the worst promised case failed 99.16% of them, against 99.17% alone.
`cargo xtask cheat fake-outage` runs a real gang.
