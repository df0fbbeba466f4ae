# A real day on lanes, and the way to the peak hour

**The questions,** written before any machine was borrowed.

1. Does the network carry a real day, 67 MB/s and 20,000 reads a minute, with the real seal through a whole window, and then rebuild a lost region in the time that the model predicts?
   One machine of 32 cores carries that load only with a seal of one round. The real seal needs 100 cores for three replicas at 2 MB/s a core, cold reads need about 60 more, and an earlier run
   got only 54% of its cores' sealing rate while pads were being made. So we need about 250 busy cores and some to spare for repair: 75 nodes of 4 cores.
2. Does throughput grow with nodes, gateways and decoders toward 670 MB/s, and what stops first? On one machine the one disk stops it between 65 and 190 MB/s, which says nothing about the design.
   A gateway sends three copies, and these VMs carry about 170 MB/s, so one takes at most 57 MB/s and the peak needs 12 to 16. With four verifiers, two fetch every replica, which is 4,000 MB/s, or 24 to 32 decoders.
   We try 4, 8 and 16 gateways, with three nodes and two decoders for each, for a minute at a time.
