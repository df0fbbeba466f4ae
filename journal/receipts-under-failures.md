# Receipts while a node or a region fails

**The problem.** With a node or a region paused, small files' p99 over the 12 s around the failure was 0.6 to 0.7 s in release 0.2.0, whose receipts took five trips. The target is 0.5 s, and 2 s in a real day's surge.

**The roofline.** A file whose lane fails needs the time to notice that, and then a whole receipt from another lane. A far node's signature is due after 85 ms and a receipt takes about 215, so no file could be saved in much less than 0.32 s.

## Where the wait went

By the code, a short batch between regions was sent to a second lane after about 0.5 to 0.65 s, or 0.4 s if a probe happened to be overdue.

| part of the wait | ms | now |
|---|---|---|
| three times the typical masking time, and a slack | 455 | about 210: what leaves a second try time to end at 425, but at least the typical time and four mean deviations |
| progress is reported after 50 ms, and the wait began then | 50 | it begins a report's interval earlier |
| the time for the gateway's buffers to drain, which counted bytes that were only in flight | up to 150 | none, if the first node signed as soon as nodes ever do |
| a long batch's allowance | 250 for each MB | none, if its node also holds up a probe or another batch |

A fixed shorter wait would be wrong within one building, where a receipt takes 20 ms and a disk's hiccup 200. There the same rule waits 0.4 s.
A second copy may be paid for, but a frozen lane costs the rest of a segment. So freezing still takes the old, longer wait.

## A lost region

With four regions, three sectors in four have a node in any one. After a region was lost the gateway went on drawing such sectors for over 10 s, and the dead ones filled its room for more.
It now takes a region for lost when none of its known nodes answers and three other regions do. New sectors then leave it out, which costs them no third region.

With only three regions it would cost them one, so the wait of 10 s stays. But that wait began only when the first probe timed out, after 5 s. It now begins when that probe was sent.

## Results

The planner's tests run on virtual time, with 16 nodes in four regions and a batch that takes 0.25 s. Each figure is the worst p99 of the 12 s around the failure, over several networks.

| seconds | before | after |
|---|---|---|
| small files, a node paused | 0.72 | 0.49 or less |
| small files, a region paused | not run | 0.49 |
| a surge with files of up to 24 MiB, a region killed | 2.9 | 0.67 |
| the same, paused | not run | 0.87 |

One run of `cargo xtask wan small` had seven faults of 6.5 s, 13 s apart. Its build still took seven trips, and it ran on 12 cores of a busy machine, where the p50 was 0.34 to 0.39 s. Nothing was refused or lost.

| p99, s | paused | killed | slow to sync | hidden from the gateway |
|---|---|---|---|---|
| a verifier | 0.64 | | | |
| a node | 0.90 | 0.59 | 0.76 | |
| a region | 1.22 | 0.68 | | 0.99 |

**What we had missed.** The paused region came 26 s after another had been hidden. Every lane outside it had a node with strikes from that, so batches tried lane after lane in the region that was down. A lane that is failing now is therefore used last, and small files avoid a late node's whole region. On virtual time that took the worst p99 of such a second failure from 0.68 to 0.46 s. It has not run on real processes.

The slowest files in that run were in batches that all three nodes had signed just before the failure. They go elsewhere only once a later batch is late, which adds their age to the wait.
