# Sending batches

**The problem.** Once nodes mask a batch with a pad, an append takes about 0.12 s on one machine and 0.75 s between regions, and a batch can be one page long.
So nothing has to linger until a segment is full. But a sector takes one append at a time, and every segment that is being filled pins three pads and is paid for and sealed whole.
Filling more segments at once shortens the wait for a free one, and leaves more of them part empty. The targets are a p99 of 0.3 s and 1.5 s at 83 files a second, 3.5 disk bytes for each byte at that rate,
and 6 at 250 uploads a minute on `production`.

The earlier write path spread its decisions over async tasks, so only a real network could test them. Now they are all in one state machine with time as an argument, and a driver makes the calls.
The figures below are from that planner on virtual time, against modelled nodes and a modelled ledger. They compare policies, and are no measurement of a network:

    cargo nextest run -p archive --test planner --no-capture

## A piece gets its place when its batch leaves

The old packer gave each piece its place in an open segment on arrival. A batch's size now depends on which sector is free and how much of its segment is left, and a fair share depends on who else is waiting.
Neither is known on arrival. So uploads wait in a queue for each tenant, the planner sees only their sizes, and a record is completed when its batch is packed.
A piece is cut at most twice, which bounds its record's size in advance.

## How many segments at once

Between regions, on `production`:

| policy | load | p99, s | disk bytes a byte |
|---|---|---|---|
| always up to eight | 250 a minute, 10 KB each | 0.93 | 10.5 |
| **two to eight, by the load** | the same | 1.23 | 4.6 |
| two to eight, each taking a batch as soon as it is free | 83 a second, 16 KB each | 1.14 | 3.75 |
| **two to eight, at even intervals** | the same | 0.98 | 3.87 |

One more segment is filled at once for each eight that the load would fill in half a window. The last two rows are of a five-minute run, so they include eight segments that had no time to fill.

Without intervals, free sectors leave together and return together, and the next file waits for most of an append. We expected that to double the p99. It adds only a sixth, because jitter breaks the convoy up.

The least interval matters on one machine, where appends are short. Each batch leaves half a page empty and costs a round of the ledger. At 83 files of 16 KB a second:

| least interval, ms | appends a second | p99, s | disk bytes a byte, before the nodes' trees |
|---|---|---|---|
| no intervals | 39 | 0.20 | 3.42 |
| 25 | 36 | 0.17 | 3.40 |
| **40** | 24 | 0.19 | 3.33 |

## Bursts

A fair queue is not enough, because what a burst takes from others is pads. Beside 5,000 files of 100 KB, another tenant's uploads were refused. So a tenant with more than one batch waiting, and any large file,
leaves the last quarter of each node's pads alone. The other tenant's p99 then stays within 3% of what it was, and none of its files is refused.
The cost is that a burst which the nodes cannot seal is refused where it used to queue: when all 5,000 arrive at once on 12 nodes with 64 pads each, two thirds get a 503 and must be sent again.

That rule saw only tenants with much waiting. A client that keeps a few small files in flight and sends the next as each is saved never has, and can still take every pad.
So the reserve is also closed to any tenant that has offered more than the mean of the active tenants, over about a quarter of a window. These runs have 12 nodes, and another tenant at the standard rate:

| pads on each node | the folder | the other tenant, before | and now |
|---|---|---|---|
| 24 | 16 KiB files, 256 at once | p99 up 2% | no change |
| 24 | 100 KB files, 10 at once | p99 up 187% | up 10% |
| 24 | 16 KiB files, 64 at once | 689 files refused | none, and p99 up 2% |
| 16 | 16 KiB files, 256 at once | 315 refused | none |
| 16 | 16 KiB files, 64 at once | 2,734 refused | **54 refused** |
| 12 | 16 KiB files, 256 at once | 492 refused | **556 refused** |

With 16 pads the other tenant needs 30% of them all, and with 12 it needs 40%. That is more than the reserve, and close to an equal share, and the rule no longer protects it. The test keeps to 24, where it needs a fifth.
Counting the bytes that were sent, and not those offered, did no better. The rule's cost is that a tenant which has any active neighbour cannot use the last quarter of the pads.

`lanternvault put` used to send 12,000 files at once, since only files that arrived together shared a seal. It now sends 256, so that other tenants do not queue behind them at the gateway's socket and catalogue.
It also gave up after a minute in which nothing got through, and on `production` pads take longer than that to come back. It now gives a busy network 15 minutes.

The gateway does not know how many pads a node owns. It takes the most that the node has had free within a window.

Pads can also be pinned by the gateway's own unfinished segments, for up to half a window. On a network with very few pads, a large file was refused for that reason.
Now a gateway that has been unable to send anything for an eighth of `append_ticks` completes those segments.

## Failures

Before the append, a signature reserves nothing, so a slow sector is hedged and a failed one is left. Afterwards the gateway closes the sector and waits for the refusal.
We did not send the batch elsewhere during that wait: it would save about 0.4 s between regions, and pay twice whenever the first append won the race.
With a node killed, paused or not masking, the slowest of 1,660 files took 2.7 s between regions.

At first a batch had three hedges at most, and blamed a slow node only once another sector had won. Going through the tests with stalling nodes showed the gap:
every hedge could land on such a node, and the batch then waited a minute. Now a node is blamed as soon as it is late, and a fourth hedge replaces the oldest.

A time limit alone would close every busy sector whenever the ledger stalls, as it does when the leading verifier dies. So the quick test is whether one of the sector's nodes has stopped answering probes while most others answer,
and the limit for everything else is long.

If the ledger has forgotten an append, the batch may be saved. It is sent again until it has a certificate, and is never refused. A second copy is harmless, since files name a batch by its hash.

## What is left

- A full segment is one append, where the old path sent up to 24 in one. A large file therefore costs the ledger a round for each segment.
- A node's own count of free pads is believed. One that lies costs a batch one attempt at a time.
- Tenants are served fairly by bytes within each class of upload. Between the classes, batches only take turns.

A test was seen to fail without each of these: the intervals, the width by load, the reserve of pads, hedging, completing pinned segments, and remembering a forgotten append.
