# What the first fixes after release 0.2.0 cost, and how far they were checked

Several fixes touch the write path: the premises of a write, a node's signed headers, the gate of each disk, and the planner's use of pads. They were timed together, and not one by one.

Release 0.2.0 and the fixed build ran alternately, three times each, on 32 cores that did nothing else: `bench --seconds 60`, from a release build.

| median (range) | 0.2.0 | with the fixes |
|---|---|---|
| p50 receipt | 45 ms (41 to 46) | 43 ms (42 to 43) |
| p99 receipt | 364 ms (358 to 395) | 260 ms (202 to 277) |
| p50 cold read | 5.6 ms | 5.4 ms |
| p99 cold read | 85 ms (68 to 87) | 70 ms (70 to 87) |
| CPU seconds a MB: nodes, verifiers, gateway | 17.0, 2.66, 0.94 | 16.2, 2.69, 0.96 |

No run had a refusal, a wrong read, a lost file or a fault against an honest node. We did not find out which change shortened the p99. A few later corrections, to the dates of files and to doubts, were not timed.

## What went wrong in checking them

The host took 30 to 45% of our machine's processor time for two hours, and six builds shared the rest. So most fixes to the node, the verifiers and the gateway's S3 side were first run together. **Many of their tests have been seen to pass, but not yet to fail without the fix,** and their first reproductions have not been repeated.

The first whole run of the tests was stopped after a tenth of them, with ten failures, at a load average of 1,000. We had added to that load by running the new tests beside it. In three, the logs show seals that took longer than the profile allows, so that nodes lent no pads. The others are findings with no cause shown: three in `access`, two in `cheating_tails`, and one each in `decoders` and `repair`. Three of the node's `deleting` tests also failed beside it.

Two independent testers, both models, then showed that six of the fixes' own changes had brought new bugs. The pages of those fixes describe them.
