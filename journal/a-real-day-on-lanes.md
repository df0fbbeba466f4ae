# A real day on lanes, and the way to the peak hour

**The questions,** written before any machine was borrowed.

1. Does the network carry a real day, 67 MB/s and 20,000 reads a minute, with the real seal through a whole window, and then rebuild a lost region in the time that the model predicts?
   One machine of 32 cores carries that load only with a seal of one round. The real seal needs 100 cores for three replicas at 2 MB/s a core, cold reads need about 60 more, and an earlier run
   got only 54% of its cores' sealing rate while pads were being made. So we need about 250 busy cores and some to spare for repair: 75 nodes of 4 cores.
2. Does throughput grow with nodes, gateways and decoders toward 670 MB/s, and what stops first? On one machine the one disk stops it between 65 and 190 MB/s, which says nothing about the design.
   A gateway sends three copies, and these VMs carry about 170 MB/s, so one takes at most 57 MB/s and the peak needs 12 to 16. With four verifiers, two fetch every replica, which is 4,000 MB/s, or 24 to 32 decoders.
   We try 4, 8 and 16 gateways, with three nodes and two decoders for each, for a minute at a time.

[The guide](../docs/reference/scale.md#many-machines) has the results. We changed no code.

## Why the real day failed

**Our sizing was wrong.** We took 2 MB/s a core from earlier VMs, and ran `calibrate` only after the refusals began. It gave 0.67 to 1.25 MB/s, and 0.6 to 1.0 s for a decode. It also took a core from each decoder for about five minutes.

| limit | evidence |
|---|---|
| Pads ran out in the third minute | 231 were free, 2,648 lent and 686 unchecked. An upload waited 2.8 s for a lane on average, against 0.014 s at half the load. A batch of seals took 190 to 280 s, so 48 pads a node last about one batch |
| Verifiers check pads without their decoders | They used 3.6 of 4 cores for 21 checks a second, or 7 pads, while the decoders used 0.08 |
| Then the decoders filled | 3.7 of 4 cores at 27 decodes a second. A real day needs 36 |
| Gateways opened sectors while short of pads | 956 in four minutes |

Another 50 nodes might have carried it, but not through a whole window in the time that we had, so we halved the load. There a receipt spent 0.26 s on masking on average, 0.73 s in a batch of over 4 MiB, and 0.15 s on its checks.

## The lost region

We froze it four minutes before `fleet` began to watch, to save time, so the times come from `status` and the progress lines. The last tenth of the replicas averaged 9 segments, against 3.8 for all, and took half of the time.
The model gave: 674 s (580 to 740 over 5 seeds): **26% under, a miss**. We ran it with one set of inputs, after the flood. `--cores` is an estimate, and the rest were measured:

    --nodes 75 --regions 15 --idlers 0 --repair-after 1 --warm-up-s 900 --spread 0.3 --replicas 31 --mean-segments 3.8
    --seal-mb-s 0.97 --decode-ms 660 --cores 3.2 --appends-per-s 2 --open-sectors 500

## Growth

We sized these runs by their links, but even one round costs a node about a second for each segment, so its cores filled first. The runs were two minutes long, too short for the pads to level off.
The guide counts segments as they are sealed. By whole files, as `filled.mb_s` does, the largest run grew far less, to between 2 and 7 MB/s a gateway from between 7 and 10. That figure is late by 25 ms for each sector, and we did not find out how much of the gap this explains.
Letting decoders check pads needs a new call, and was not built. The machines for growth stood idle for about half an hour between runs, which one script for all three sizes would have avoided.

## Why no test shows the shortage of pads

It comes from how fast real cores make and check pads at 67 MB/s, which takes about 250 of them. A small test could only assume those rates, and would then show its own assumption.
