# Quick receipts, against waiting for the seal

**The problem.** A receipt waited for a whole seal, and the seal must be slow. On `production` that made the p99 43 to 50 s, and restoring [the margin](seal-margin.md) would have made it longer still.
Stock clients, which keep a few requests in flight, saved 14 files a minute, and pyarrow timed out. No tuning could get below one seal.

**The options** were to keep that design, or to do the slow work in advance: each node seals pads of zeros, masks an upload with one at once, and seals the upload in the background.
We built the second beside the first, and removed the first once the tests passed on the second. **The old design's last commit is 0558d12.** It could still be chosen by a profile with no pads until 4127533.

## The comparison

`cargo xtask bench` on 32 cores without AVX-512, alternating between 0558d12 and 40b1644. Both have the restored margin, and a lone seal took 4.9 to 5.0 s. No run had a refusal, a wrong byte or an honest fault.

| | waiting for the seal | quick receipts |
|---|---|---|
| p50 receipt, s | 8.1, 8.0, 7.3 | 0.109, 0.110, 0.114 |
| p99 receipt, s | 18.1, 13.8, 10.2 | **0.170, 0.184, 0.180** |
| p99 until sealed, s | the same as the receipt | **42.5, 43.7, 42.9** |
| p99 cold read, s | 2.0, 2.5, 1.5 | 0.13, 0.16, 0.12, counting only sealed bytes |
| disk bytes for each lab byte | 3.23, 3.21, 3.22 | 3.36, 3.36, 3.34, and 200 MB of pads |
| the whole machine's CPU seconds, start-up included | 3,892, 3,913, 3,905 | 3,651, 3,717, 3,922 |

The new reads also have [a small cache](seal-ration.md#the-decode-cache). An earlier comparison, against a2fa341, went the other way: the new design was refused a quarter of its uploads, for [reasons that took a change to the ration](seal-ration.md).

On 48 VMs in four regions 80 ms apart, `production` had a p99 of **1.02 s** at 1b57e21, over 144,885 uploads. Two shorter runs at 0c17765 had given 1.39 and 1.29 s. The old design gave 43 to 50 s at 77e804c, with a quicker seal, and we did not run it there again.
[The guide](../docs/reference/performance.md) has the stages and the other runs. Those with faults or a second tenant on that network are of 40b1644, and those on one VM of 1b57e21. The stock clients were timed at 2e73529.

## What a lab gains and gives up

- It gains a receipt in about a second, so its tools work as installed. Its new bytes are challenged from the receipt on, where a loss could once stay hidden for a window and a half.
- It gives up the proof that its three copies are independent, until they are sealed. That took 9 minutes for the median file on `production`, and 21 at most. [Conspirators](attacking-tails.md#left-open-the-worst-first) can stretch it to several windows, and earn nothing by it.
- A lab that waits for the sealed receipt waits longer than it used to, because the seal is slower and starts after the masked save.
- A burst that the nodes cannot seal in time is refused, where it used to queue for a while.

An operator gives up room for its pads, and has a new way to be faulted, which is a late seal. [The promises](../docs/reference/promises.md#what-a-quick-receipt-gains-and-gives-up) say all this exactly.

## Why 0.6 s was not reached

The mean receipt is 0.78 s, and the p99 only 0.24 s more, so the tail is not the problem. Ordering the append takes 263 ms, and checking it and ordering the results 323 ms. Both are trips between regions, and no machine was busy.

| idea, not built | would save | why not |
|---|---|---|
| Draw the first challenge without ordering the append | about 260 ms | The order is what fixes the commitment before the challenge, and what keeps two batches from one place or one pad |
| Certify on the verifiers' reports without ordering them | about 220 ms | A refusal is ordered, so a receipt that is not could be contradicted |
| Send batches more often | 50 ms at most | Each costs the verifiers a round |

## What we got wrong

- We expected the protocol to be the hard part, and the ration a detail. The protocol met its 1.5 s in its first run between regions, and the ration was behind most of the failures that followed: refusals, and honest nodes that went overdue.
- We said that conspirators gain one window. [An independent check](attacking-tails.md) found a way to gain sixteen, and about four are left.
- We expected light traffic to cost under 6 disk bytes a byte, since the planner's model gave 4.6. A real run of 15 minutes gave 6.7. The cause is the last segments of a short run, which are sealed nearly empty: a run of 30 minutes at c726da7, with 8 pads a node, gave 4.2.
  Filling one segment at a time would about halve the waste, but a file would then often wait for another's append.
