# When there are too few cores

*Prompt and bulk seals, and the pauses in repairs, have been removed. The last commit that has them is 0558d12. Reads now give way like this only while a seal is short of time, and [there is a cache](reading-real-bytes.md).*

**The problem.** Without AVX-512, [the baseline](baseline.md) took 16 to 19 seals for a receipt and failed a third of its reads. Its stages said
where: 35 to 43 s waiting for the seal, 1.4 s for all the rest. `/proc/stat` said why: sealing threads got 2,600 core-seconds, and everything
else, mostly decodes at a higher priority, got as much. The work did not fit, and the part that gave way was the part that could not shrink.

## Reads can shrink, and seals cannot

Some 60 small files share a segment, and half of all reads go to a few popular ones.

| option | decodes for 333 reads a second | |
|---|---|---|
| one for each read | 333 | the baseline |
| a cache | few | Nodes keep no plaintext, and a cold read's time would be a fiction. Not built. |
| merge reads in the gateway | as below | It would fetch whole segments, or guess ranges. Not built. |
| **reads that are in flight together share a decode** | fewer, the longer a decode takes | |

Sharing needs the reads to meet, so a reader asks the replica that it is already asking for that segment. Alone it saves only the popular
segment's decodes. It becomes a brake when decodes give way: then they take longer, more reads join each, and the demand falls until it fits
the cores that the seals leave. Nothing is refused, and no controller needs tuning.

Reads that always gave way would be slow beside any busy program, however few they were. So a node decodes for labs at full priority for a sixty-fourth
of its cores' time, and only the surplus gives way. Verifiers' and peers' reads never do, since a slow answer there is a fault or a slow repair.

## The ladder

| nice | |
|---|---|
| 0 | proofs, consensus, sockets, reads within the reserve |
| 5 | appends of one or two segments, and verifiers' decodes of them |
| 15 | bulk |
| 19 | surplus reads, and repair |

We leave this to the kernel because it alone sees every process on a machine. A node's `Capacity` cannot, and we did not teach it to.

Before, bulk and short appends shared one queue and one priority, so a small file could land in a batch of 24 and take four seals. A node now tells them
apart by length alone. A flag in the call would have let anyone call 24 segments urgent. (An owner can now [ask for less](scaling-out.md).) The price is that repair now gets under a third of a core that it
shares with bulk, where it had an eighth, and a twenty-third of one that it shares with a short append.

## At the gateway

- **Bulk waits for a full append while bulk is flowing.** It used to leave at any gap of 0.12 s, which at random arrivals is every few segments, and those were sealed
  alone at several times the cost.
- **The queue grew from 448 segments to 768.** A tenant's part of the old one held 8 full appends, which is work for 24 cores.
- **A burst is bulk if anyone else is uploading.** The first 19 MB of a folder would be 57 lone seals at once, level with the other tenant's. Bytes held cannot tell that
  from steady traffic, which holds 10 MB, so it is a rate with a burst of 5 MB.
- **A standing queue is refused.** Bodies over 64 KiB waited on disk without limit, so under overload nothing was refused and every receipt came later than the last.
- **`put` had 256 files in flight,** and each waits a seal: 40 seals for 10,000 files, on any machine. It now has up to 12,000.

The figures are in [docs/reference/performance.md](../docs/reference/performance.md). The options marked "not built" were weighed by arithmetic only.

## What went wrong

- **We believed a short run.** 50 s gave a p99 of 1.87 seals, and the full two minutes 4.1 to 9.0. The longer the run, the more segments there are for uniform reads to
  spread over, and the less they share. So the brake is weaker than we argued above.
- **More decodes at once did not speed up a stream.** We took its 184 MB/s for the limit of two decodes on each of three nodes, and allowed four, with 16 pieces ahead. It gave 185.
  That change lies between the short run and the long ones, and lets twice as many decodes press on the seals, so it may be part of the loss. We have not told the two causes apart.

## A second pass

Once receipts took 14 s, the standard tenant held enough to count as bulk, which then ranked below surplus reads. Being late made it later. We took that for the cause, and it was only a part.
The standard run without AVX-512:

| | receipt p99, seals | cold read p99, s |
|---|---|---|
| reserve 1/16; surplus at nice 13, four at once on a node; bulk at 17 | 9.0, 4.1, 7.2 | 1.03, 1.11, 0.92 |
| surplus at 17, behind bulk at 15; hedges rationed (de9a4f8) | 6.8 | 1.54 |
| **and the reserve 1/64; surplus at 19, two at once** | 2.15, 1.97, 1.92, 2.31 | 1.07, 1.09, 0.55, 1.42 |

The second row is one run, in which the host took a twentieth of the cores' time away, so it is weak evidence. We changed the last three things together. We suspect the reserve: 24 nodes that each
count four cores reserved six between them, ahead of seals that need 23 of the 32. The reads lost nothing, since they were queueing for the same cores either way.

**Hedges are rationed** to one in 16 answers, with 64 in store. When every node is slow, a hedge is one more decode, and parts reads that would have shared one.

**What it costs.** With no core idle, a surplus read crawls: beside a folder of 10,000 files, the cold reads' p99 is 1.3 s even with AVX-512. That is not solved.
