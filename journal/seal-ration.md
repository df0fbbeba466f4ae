# The ration of seals

**The problem.** A node may take on no more than it can seal in a quarter of a window. With AVX-512 the first way of counting that left plenty of room. Without it, on 32 cores, three standard runs at a2fa341
were refused 20.5, 24.7 and 30.1% of their uploads, where the old write path had refused none. A refusal counts as infinitely slow, so the new design was worse than the old on half of our machines.

On that processor a lone seal of `rig` takes 5 to 7 s, four in lanes take 2.3 times as long, and a quarter of a window is 15 s. So a thread can owe four segments. Four things took most of that away:

- A quarter was always kept for repairs, even with none to do.
- A pad counted from its first batch until its seal had been checked and the open rounds had closed, although the sealing was over long before.
- A devnet rounded 32 cores among 24 nodes down to one each.
- A node that was short of pads sealed at once, without the segment that was about to be full. Lone seals then filled the machine, which slowed them, which lowered the ration further.

## Options

We compared them in a throw-away queueing model of 24 nodes at the standard rate. With the rules as they were, it refused 19% at 5.3 s a seal and 29% at 6.4 s, which matches the real runs.

| what counts against the ration | refused at 5.3 s a seal | at 6.4 s | cores at 5.3 s |
|---|---|---|---|
| every lent pad, and a quarter for repairs | 19% | 29% | 18.0 |
| unsealed segments | 14% | 25% | 11.9 |
| only the work that is left | 0.2% | 24% | 17.9 |
| **the same, and a batch waits for segments that are filling** | **0** | **8%** | 15.0 |
| the same, and the gateway prefers the nodes with most room | 0 | 14% | 16.2 |

The gateway's choice made no clear difference, so it was left alone. The model does not have a node's share of a second core, which we added for the slower case.

We rejected reading the rule as a rate, which is the cores' throughput in full lanes times 15 s. That gives 7 to 9 segments, but a batch of eight takes 17 to 25 s, and the rule is there for its slack.
Waiting longer than 2 s for a pad would only have turned refusals into slow receipts.

## The decode cache

Every read of a sealed byte cost a whole decode, about 40 ms on that processor, so 333 reads a second wanted up to 13 cores. They run at the lowest priority, but still slow a seal on the other thread of their core.
A node now keeps its last four decoded segments for labs, for a sixteenth of a window, and a reader goes back to the same replica for the same segment. Verifiers and peers always get what is on the disk.
We kept it that small so that it cannot hold the whole of a benchmark's data.

## The result

Three runs at 0ee3e50 refused nothing, with p99 receipts of 0.18, 0.24 and 0.18 s, and 15 to 17 CPU seconds a MB where there had been 22. With AVX-512, a quarter of the standard run went from 9.1 to 5.3 CPU seconds a MB.
We changed the ration and added the cache together, so we do not know how the gain divides between them.

**What we got wrong.** We tuned the first ration only on machines with AVX-512, where a thread can owe 17 segments or more, and took the planner's virtual-time runs for enough. They model a number of pads, and not what sealing costs.

**What is left.** The margin on such a processor is thin. If a seal slows beyond about 6.5 s, four no longer fit in a quarter of a window, and the ration falls by steps. A machine that slow refuses part of the standard run.
