# The stock of pads, and how long one is lent

## The problem and the roofline

A network saves no more than its pads divided by the time for which one is lent. A real day takes 12 pads a second. At one round a pad was lent for about 30 s: 4 to 10 s waiting for a batch, 7 to 11 s being sealed,
and 12 to 14 s from the commit until the ledger freed it. Every node stocked 48 whatever its cores, and took 130 to 190 s to make them. So uploads moved in bursts between stops, while cores were idle.

The limit should be the cores. A busy core holds 32 pads: those of the batch that it seals, and those of the next. A batch of 16 pads takes it 4.3 s at one round, and 110 s with the real seal.

## What changed

1. **The stock is 32 for each core and 16 more,** and at least 48. It rises to one and a half times the most that have been lent at once. The ration, `max_pads` and a quarter of the disk still bound it, and a quick seal still gets 8.
2. **An idle node makes it on all its cores.** It begins one batch for each thread at a time. A node that has taken a batch in the last two slots goes back to the slow pace.
3. **A pad is free when its segment's seal passes its check.** The seven open slots may still draw the masked pages, but they need only the pad's root and bytes, which a new loan does not change.
   The segment stays on the node's list until they settle, and the pad cannot be withdrawn meanwhile.
4. **Decoders check pads,** with a warrant as for a segment.

The third change gives a cheater nothing. A pad still masks at most one segment that has no checked seal, so a node needs a segment's worth of its own bytes for each that it claims.
For those 14 s the open slots do not draw the new seal, which was so before too, and is less than the margin.

## Results

Each is one run of `fill --seconds 20` across regions, at one round, on 12 cores of a busy machine.

| | before | after |
|---|---|---|
| 4 nodes: pads, and the time from the start until they were checked | 168 after 25 s, of 192 | 448 after 36 s |
| 8 nodes | not run | 512 after 31 s |
| 4 nodes: GB saved | 1.39 | 2.36 |
| 8 nodes: GB saved | not run | 2.56 |

The first three changes were measured only together. In the run of 8 nodes, 268 segments were once committed or sealed while 57 pads were lent, where each would have held one. The cores were full in both later runs.
The later run of 4 nodes had a wrong setting of the allocator, which cost it CPU time. Decoders were tested and not timed.

## What it costs

- A pad and its spare take 32 MiB, so a node of 2 cores has 2.7 GB of them, and one of 8 cores or more has 8.6 GB. Verifiers decode each pad f+1 times, once in its life.
- An overload looks like a surge, so each one that is followed by idleness adds an eighth or more to the stock, up to its bounds.
- `max_pads` is 256 on `production`, which is enough for 8 cores. A network of larger nodes should raise it in its profile.
- Traffic that begins at once on a new network shares the machine with the nodes that are still idle. In 25 s of small files on 8 nodes, the first ten seconds were slower:
  the p99 receipt was 0.49 s against 0.46 s before, and **the p99 read 0.50 s against 0.11 s**. Each is one run.

## What we did not do

- **Stop drawing the masked pages in the open slots.** Verifiers at different heights must draw the same targets, so a round's targets cannot change once it is open.
- **Wait less for a full batch.** A batch of 8 costs half as much again for each segment, and a lone one eight times as much. Pads are cheaper than cores, and seals already stop waiting when pads are short.
- **Size the stock by the number of nodes.** A real day on 3,000 nodes needs about 6 pads a node, so a large network makes more than it needs.
