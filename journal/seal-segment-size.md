# How long should a `production` segment be?

**Problem.** A flood is sized by the bytes that a core can seal. We sealed 1.3 to 1.9 MB/s with IFMA, aimed for 2.6, and Filecoin's best is 5.5.

**The arithmetic first.** The margin asks 20 s of every segment, whatever its size. So a core's rate is the segment's size, times the gain from lanes, over the lone seal's time.

| idea | the most that it could give | |
|---|---|---|
| quicker or wider lanes | 10%: a squaring is 42 multiply-adds, two start in a cycle, and 16 lanes take 23 to 24 cycles a vector | 24 lanes gave nothing, and are gone |
| huge pages, more prefetching | 3-4%, which is all that 16 lanes lose between 1 MiB and 16 MiB segments | not built |
| more parents | 6%. They weaken only the cuts, which skip 3.25 rounds at 16 MiB, and the best hole skips 3.0 regardless | not built: a new version, and dearer decoding |
| chained openings | nothing | see below |
| **longer segments, fewer rounds** | **1.7 times for 16 MiB, 2.9 for 32** | built |

Chaining would make a cheater reseal once for each stage that hits a hole. But the promise is about a node short of one replica in thousands, whose slots have one hit or none. So
one reseal must still outlast the deadline, while an honest disk would lose its sorted reads.

**Three sizes.** The graph and the mix are unchanged. From `cargo xtask attack --profile production --segment-mib M --rounds R`, with the attack timed at the record step of 3.15 µs:

| segment, rounds | 8 MiB, 29 | 16 MiB, 17 | 32 MiB, 10 |
|---|---|---|---|
| rounds that the best attack skips | 3.13 | 3.25 | 3.34 |
| best attack, against the 20 s needed | 21.4 s | **22.7 s** | 22.0 s |
| steps in a seal, which set the receipt and the read | 7.6 million | **8.9** | 10.5 |
| the same, over the attack's | 1.12 | 1.24 | 1.50 |
| MB/s a core | 1.84, 1.85 | **3.21-3.23** | 5.23, 5.24 |
| a lone seal | 34.9, 41.0 s | 36.8-37.1 s | 46.6, 53.0 s |
| a decode | 118, 124 ms | 154-172 ms | 165, 171 ms |
| `put` of 3 MB on an idle devnet, once | 38.7 s | 42.6 s | about 46 s |
| `get` of it, three times | | 0.18-0.19 s | 0.24-0.27 s |
| memory for a core's 16 lanes | 128 MiB | 256 MiB | 512 MiB |

[A later review](seal-review.md#a-second-review-4-january-2027) found better cuts, which leave 21.1, 22.2 and 20.8 s.

The rates and times are from `lanternvault calibrate --profile P --full` on a Zen 5 VM whose host was busy, a few runs at once; the 16 MiB runs came some minutes before the others.
A first `put` takes two seals, since its bucket is saved first: the figure for 32 MiB is half of one.

**Our first choice, since undone.** 16 MiB, with 12 segments to a sector, so that sectors and openings keep their size. It passes the aim, and every receipt comes a sixth later for it. 32 MiB
comes within 5% of Filecoin's figure, but its lone seal took 41 to 53 s on a Zen 5 and would take 57 s on a Zen 3, which leaves nothing of a 60 s receipt. The receipt is the main job, so that
is not the default. A profile file may choose either of the others, and is still taken as secure.

Sixteen rounds would leave 21.05 s. That keeps the rule, but with less slack than before, so we did not take it.

**What it costs besides.** A lab alone on a gateway pays for twice the padding. An append of 64 MiB is four segments, so only several at once fill a node's lanes. And on
a Zen 3 whose other threads are busy a lone seal takes a minute: a network of such machines that needs its receipts within 60 s should keep 8 MiB.

**On separate machines** 16 MiB [missed the 60 s](performance-before.md#production-on-separate-machines), with a p99 of 74 s, and 8 MiB met it on the same VMs with 52 s. That is one run of each.

**Choice.** So `production` has 8 MiB again; ffc8678 is the commit that had 16. We had judged by a lone seal on an idle machine, which was a sixth longer, and the p99 under load was two fifths longer.
A receipt within a minute is the main job, and bytes from a core come second. The price is that the aim of doubling them is met only by a profile file that gives up that minute.

## 16 or 32 MiB, now that receipts do not wait for the seal

The choice above has since been undone again: see [the margin](seal-margin.md). With quick receipts a long seal delays nobody, so we built 32 MiB once more (e0c17ed), with 16 rounds and 16 segments to a sector.
Fifteen rounds would leave the attack 29.5 s of the 30. The 16 are from the attack in that entry; a new run of `cargo xtask attack` was stopped unfinished after 45 minutes on a busy machine.

| | 16 MiB, 26 rounds | 32 MiB, 16 rounds | target |
|---|---|---|---|
| MB/s a core | 2.4 | 3.9, by the count of steps | |
| 800 TB rebuilt on three cores | 13.7 h in the model | about 9 h, by arithmetic | 14 h |
| a decode, from `bursts` on one core | 221 ms | 322 ms | |
| p99 cold read at 80 ms | 0.51 s, measured | 0.61 s or more, by adding that | 0.6 s |
| disk bytes a byte at 250 small uploads a minute, before the gateway's later changes | 6.7 | 6.68 | 6 |
| a tenant that saves one small file in a quarter of an hour | 48 MiB | 96 MiB | |
| memory for one core's lanes | 256 MiB | 512 MiB | |

**Choice: 16 MiB.** It meets the flood's target and the read's, and 32 MiB would miss the read's, by more on a hard disk, where the longer segment also takes 0.1 s more to read. A network that cares more for
repair than for reads can still have it from a profile file.

**Wrong guess.** We expected longer segments to double the cost of light traffic. At 250 uploads a minute they cost the same, because that nearly fills either size before it times out.

## 12 TB on a node

A node stopped at 30,000 replicas of 16 segments, which is 8 TB, and new sectors stopped at 7 for the repair reserve. More replicas would take 149 reads a second of a disk that has 120, and the verifiers'
links and the ledger grow with them too. So a sector now has 32 segments (d482c5e), and 12 TB is 22,350 replicas and 75 reads a second. That costs one more hash in each opening, or 4% of the proofs' bytes.
It also doubles "one replica's worth", which is the smallest hole that a window finds 99 times in 100. With 48 segments a repair would take a third batch, and a two-core node twice as long.

Nothing else stood in the way. The store's slots, table and index were tested with 715,000 segments. The scrubber takes 33 days to go round, and redeeming all of it within a week takes about 400 Mbit/s.
With four equal regions the reserve is 30%, and new sectors stop at 11.3 TB.
