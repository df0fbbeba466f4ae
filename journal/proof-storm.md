# The storm at the verifiers

**The problem.** The challenge path had only ever run with a few dozen nodes. `cargo xtask storm` puts unmodified verifiers under 3,000 nodes of 20,000
replicas each. [A later run](storm-with-lanes.md) had lanes. This page tells of the first three, which had the earlier write path, and then of [the next](#with-tails-and-83-appends-a-second).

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

## The last run with the earlier write path

On 429cf5a, with four verifiers, no delay, [witnesses](witnesses.md) and an append every few seconds, every target held: 1.7 cores and 2.5 at the busiest, 7.5 GiB, 620 Mbit/s, a restart in 38 s and a rejoin in 77 s.
Receipts took 48 s, and **605 reads of 20,032 got a 503** while the verifiers starved, which was not then counted as a miss. `python3 tools/plot.py storm` drew that build's cost:

![A verifier's cost at 30, 300 and 3,000 nodes](storm-cost.svg)

## With tails and 83 appends a second

One run, on 288ec4a. There was no budget for a second. It had 19 machines, all 80 ms apart, and a ledger without data roots.

| | measured | target |
|---|---|---|
| honest replicas faulted | 0 | 0 |
| void openings | 0 | under 0.1% |
| cheaters caught: 25 short of one replica's worth in five ways, and 5 without their tails | 30 of 30 | 99% |
| slots that drew a masked page of the least challenged honest tail | 350 of 900 | at least 1 |
| verdicts final, after the window's 30 minutes | 7.5 s | 60 s |
| appends saved a second; those that failed | 82.7; 0 of 149,529 | 99% of 83 |
| seals of those appends that were challenged, decoded and accepted | 6,152 | |
| a verifier's cores: the mean, and its busiest 10 s | 3.1, **4.06, a miss** | 4 |
| its memory at the peak | 8.6 GiB | 10 GiB |
| its proofs | 1,240 Mbit/s | |
| the gateway's receipts: the median and the p99 | 1.10 s, **2.0 s, a miss** | 1.5 s |
| the synthetic appends, likewise | 0.98 s, **7.5 s, a miss** | 1.5 s |
| their p99s while the window closed | 1.3 s, 1.0 s | no more than 5 s longer |
| reads that failed, the starving included | 0 of 18,617 | 0 |
| the longest block, the close included | under 256 ms | |
| a verifier killed halfway, its page cache dropped, until it judges a slot again | **67 s, a miss** | 60 s |
| another, with an empty disk | 118 s | 15 minutes |
| all seven starved for 160 s, from one core each down to a twentieth | 9 slots of 80 judged, nobody faulted | nobody faulted |

### What could not be made up

A tail cannot be the same noise on every node, since its mask and its seal are keyed to the node and verifiers check every byte. So each synthetic node has one real replica.

| question | choice | the other option, and why not |
|---|---|---|
| Where do tails come from? | From real appends to 1,000 open sectors, so every node has one within 12 s | Writing them into the ledger. The swarm would need the same bytes anyway |
| Which seal? | One round, for the made-up sectors only. The profile is unchanged, and real nodes use its seal | `production`'s needs about 25 more cores. `--seal-rounds 26` gives it |
| When are segments complete? | Each sector starts its next at its own time | Leaving it to the ledger, which would complete all 3,000 in the same few slots |
| Who shares a sector with a cheater? | Other cheaters | Anyone. A cheater's miss closes the sector, and its honest peers would have no tails |
| How do we know that tails are challenged? | A sixth kind of cheater guesses its masked pages once it has its receipt, and must fail. Every honest node counts the slots that drew one | |

The swarm also follows its tails, batches and the directory as real nodes do. A returning verifier must now judge a slot, since first challenges come 83 times a second.

### Found at small sizes, before the run

These came from `perf` and from reading the code, on four cores of a very busy machine, so we have no clean figures for what each saved. Nothing in the ledger's append or fresh-draw path grew with the number of nodes or tails.

- **Every TLS handshake used P-384,** which was the provider's first choice, in portable code. It headed the profile while 1,500 nodes connected. We now offer only X25519.
- **Each node keeps two questions open,** and each visited a worker thread four times a second: 24,000 visits a second at full size. One pass now looks for all of them.
- **A verifier that had lately stalled went over all 3,000 hearings at every event** while it waited to judge a slot, and looked at every open round for each pulse.
- **Starved verifiers stopped reads.** [They no longer do](stale-answers.md#verifiers-that-are-starved), and the run confirmed it.
- A checkpoint was read, hashed and decoded on one thread. It now takes two.

Two trials with 240 nodes on the `small` profile faulted honest nodes. One swarm had about one core for all of them, with slots four times as frequent as `production`'s. In the second, the faults that we looked at were for silence.
The first did not record the cause, and we took it for seals that queued in the swarm. Neither happened at full size.

### What the run showed

We expected the links to fail, since the last ones had lost packets from 1.2 Gbit/s. They carried 1.24 of proofs with segments on top, and no slot was void.

| miss | what we know | since then |
|---|---|---|
| The restart took 67 s | That verifier's log was not kept. The one that lost its disk replayed 833 blocks in 26 s, and a block took 30 to 35 ms throughout. In a small trial, 83% of that was signatures | 964925e checks a block's signatures on four threads before applying it |
| Receipts' p99 was 2.0 s | In the first six minutes 4 to 8% of the fetches of batches took over 256 ms, where one round trip is 80. That is about the share that would find their connection closed after 90 idle seconds, and a receipt waits for nine fetches. It also waits for two blocks | Bulk connections are kept for 15 minutes, and blocks are quicker |
| The synthetic appends' p99 was 7.5 s | It was 1.2 to 2.5 s in every progress line of the first ten minutes, and then rose to as much as 15 s while the median stayed near 1 s. It began to rise when 70 other VMs were started, perhaps on the same hosts. At the end, eight swarms of ten had under 5% of their CPU idle. Each swarm also ran all its appends in one task | Each sector has a task. Give the swarms more cores |
| Two verifiers' busiest 10 s took 4.01 and 4.06 cores | The progress lines show peaks while the real nodes' pads were decoded, and just after the restart | Nothing. Checking signatures ahead adds a little, since it includes votes that turn out not to be needed |

**None of those changes has been measured at full size,** so the four misses stand.

### Left open

- Appends in one block do not share a beacon. That would save about 0.3 core, but they must still be judged apart, or one silent node would hold up its neighbours for a deadline.
- A verifier that needs three cores and gets one does next to nothing: 9 slots in 160 s, against 29 with the earlier path. The two whose counts we read each abstained from about 1,100 rounds, and a void first challenge is opened again with a new beacon. It recovered by itself.
- While a verifier loads its checkpoint it knows no node, so all 3,000 share the strangers' ration. It turned away up to 365,000 calls at the start.
