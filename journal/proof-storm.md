# The storm at the verifiers

**The problem.** The challenge path had only ever run with a few dozen nodes. `cargo xtask storm` puts unmodified verifiers under 3,000 nodes of 20,000
replicas each. [The figures](../docs/scale.md#the-storm-at-the-verifiers) are those of the last run. This page tells of the first three.

## How the tool is made

- **One replica stands for all 60 million**: a segment of noise, repeated. A verifier caches nothing, so each opening costs it what any other would.
- **Synthetic nodes are full**, so the ledger's own placement puts every upload on the few real nodes.
- **Synthetic nodes ask what real ones ask**: for repairs, their rosters, the time and the committee. We nearly left that out. It is 3,000 more connections, and it showed that
  a verifier signed the same committee 300 times a second. It now signs it once.
- **Parts take no orders.** Each works out its role from the same options and goes by the ledger's time, so one machine and twelve run the same code.

## First trial: finding the replicas costs more than checking them

We expected hashing and TLS to be the cost. With a tenth of the ledger and the full rate of openings, `perf` gave BLAKE3 and AES 2.4% of a verifier, and looking up
the replicas 41%: two binary searches for each opening, with a miss of the cache at every step, and all on one thread before the first challenge could leave.
Pages are nearly always dense, so a look-up now tries the row that its key suggests, and a node's look-ups go together, a step at a time.
The threads that pick and check leaves took 0.8 core in the second trial. They take 0.4 in the last run, where they also check only half as many.

## Second trial: a slot's answers arrive at once

At full size, with the swarm on two VMs, a fifth of the challenges went unanswered in time, at 2.5 cores and 9.5 GiB after 160 s. All 3,000 challenges left together, and
300 MB came back to each verifier together. The swarm's own links dropped most of what was lost, which is the rig's fault, but a verifier's link would meet the same burst.
We spread the swarm over five VMs, staggered the challenges over 1 s, and [halved the bytes](witnesses.md).

## First whole window: an honest node was faulted

Verifiers on VMs of 5 cores, with 8 MiB segments. All 30 cheaters were caught, the verdicts came 4 s after the window, and **133 replicas of one honest node were faulted**.

These VMs' links lose packets from about 1.2 Gbit/s, and sooner when their hosts are busy. Three things took verifiers there:

| | mended by |
|---|---|
| a slot's challenges left within 1 s, or 2.5 Gbit/s | spreading them over 1.8 s |
| a dead verifier's turns all went to its neighbour, which then read every slot | dealing turns among those that are up |
| the slots that it had left unread were recalled at full speed, on top of the next ones | recalling over 4 s |

One verifier's link collapsed for five minutes, and it found some 50,000 honest answers late or missing. That alone faults nobody. But two others were losing a few
proofs in each slot, and once they lost the same node's. The later runs have those three changes, **and also VMs of 8 cores**, so it does not show how much is due to which.

## What is not mended

In these runs a verifier could not tell a full link from slow nodes. It [now can](full-link.md), within limits. The storm passed again with that rule, and the halving held: jitter on those links seldom made a witness read.

A verifier that has stalled reads every slot, [for a reason](witnesses.md#why-it-is-the-same-guarantee), which doubles its load just when it is in trouble.

Faults dirty the ledger's pages, and eight checkpoints are kept in memory. The second trial's 9.5 GiB suggests that faults spread over all nodes at once could pass 10 GiB.
