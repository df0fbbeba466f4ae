# Checking the limits of verdicts

Ten tests were expected to fail, each with [an argument](limits-of-verdicts.md) that no rule could pass it. This is an independent check of those arguments, by a model that wrote none of the code. It is not an outside audit.
For each, the check looked for evidence that tells the two runs apart and that a cheater cannot forge. It ran the real rounds and the real ledger on virtual time. [The promises](../docs/reference/promises.md#limits-of-verdicts) state what stands.

| argument | verdict |
|---|---|
| Cut-off verifiers cost honest nodes pay | **Fell in part, and that part is fixed.** The rest stands, and takes more verifiers than was said |
| A silent gang is not repaired | Stands |
| A miss is forgotten in a stall | Stands, but **its test and its example were wrong** |
| A node that is just late has no verdict | Stands, but the reason given is too broad |
| A very short break gives a strike | Stands. Its size is a choice |
| A node that never seals pays only the fee | Stands |
| A node that loses its cores seals late | Stands |
| Conspirators pass with one masked copy | Stands, as the price of a quick receipt |
| A small hole usually passes | Stands |
| s3fs can save wrong bytes | Stands |

## Cut-off verifiers, and a silent gang

The argument is that a gang's silence and an outage give the verifiers the same bytes. That overlooks the other verifiers. A verifier whose own link is cut also stops hearing their pulses, and nodes cannot bring that about.
The rounds used only pulses that came late, and took nothing from those that never came. So when every link was cut just after a beacon, all four verifiers reported every node as unheard, which costs the nodes pay. The requirements let a split delay verdicts, and this made them wrong.

**The fix.** When a running verifier hears fewer than f peers for three quarters of a deadline, that time counts as its own stall. It abstains if a proof is missing, and becomes wary, so that a gang gains no more from such times than from stalls.
No message or stored format changes. `a_verifier_that_hears_neither_nodes_nor_peers_blames_nobody` failed before it.

| other ways | why not |
|---|---|
| Abstain when fewer than 2f peers are heard | One liar beside one dead verifier could then erase any miss |
| Abstain only if the nodes are silent too | A gang would then choose when we abstain, and would pass the slots that it liked |
| A shorter silence | Peers that all pause briefly would excuse late proofs, which `peers_that_stall_and_clocks_that_drift_are_no_queue` forbids |

What stands is an outage that spares the links between verifiers, as when they share a data centre. A later proof cannot show that the node had the leaf earlier, and other nodes' word is worthless against a gang.
A budget of outages that are made up with further draws would spare honest nodes the first few in a window. It would only move the limit to the end of the budget, and would change the ledger's rules, so it was not built.

The limit was stated for "more than f" verifiers. Two of four that hear a node are enough to pass its openings, so with two cut off the slot is only drawn again. It takes three, or two beside one that is down or lying.

The gang stands for the same reason. That a fifth of the nodes still answer is no evidence, since a partition can leave a fifth in reach. A quarter is a choice between hiding a gang and repairing most of a healthy network.

## A miss during a stall

The test required three verifiers to report a miss while two were stalled, and concluded that the miss was forgotten. It never asked the ledger. There, f+1 noes fail a node even in a slot that does not count, so the two that ran are enough.
The example in [the original page](bug-miss-during-a-stall.md), of one liar and one bad link, is two faults where one is assumed. The miss is lost only when at most f verifiers report it. A lone no may be a liar's, so that stands.

## A node that is just late

"A stalled observer cannot date a proof" is too broad. The kernel stamps packets while a process is stopped: with `SO_TIMESTAMPNS`, a reply of 50 kB that a stopped process saw after 1,001 ms was dated 201 ms.
Such stamps would let a verifier that is short of CPU judge most proofs that it now excuses, and most misses that it now sits out. That would be a gain, and [part of it was built later](timing-proofs-by-the-kernel.md).

It would not remove the limit. A paused machine and a full link stamp nothing. And a node that closes its connection after each proof makes every exchange wait for the verifier's dial, just as an honest node behind a forgetful firewall does.
No late proof is accepted, and the node earns nothing until it answers clearly.

## A very short break

Both tests said that the verifier sees just what it would of a slower node. In those two runs it does not: the break also delays the other seven nodes' proofs, by 50 ms in the first.
A verifier could use proofs as it uses roll calls, and notice shorter breaks. TCP's counts of retransmissions are no help, since a node can drop its own packets.

But a break on the path to one node delays nobody else, and every measure has some jitter. Making "slightly late" a fault without a strike was the best other rule that the check found.
A node that was always slightly late would then never be replaced, and its sectors would stay unproved. So some break always gives some honest node a strike, and only the three sixteenths are a choice.

## Seals that are late, or never come

An idler can send whatever a node with a failing disk or a busy machine sends, so no rule can charge one and spare the other. The requirements ask that both be marked and replaced, and they are.
A seal that falls due just as a window closes fails that window and the next, even if it is one slot late. The earlier pages said one window.

This covers only cores that are taken away. A node that accepts more than it can seal on the cores that it has is a bug in the node.

## Conspirators with one copy

Whatever can be computed before a quick receipt can be computed again within a deadline, so no challenge tells the runs apart. Holding every verdict until its seals were checked would have passed the old test, and protected nobody: the file would still have had one copy meanwhile.
This does fall short of the requirement that one copy never pass for three. Only a receipt that waits for the seal meets that, and a lab can ask for one.

## A small hole

A verifier learns nothing of a leaf that nobody reads, and aggregating proofs saves bandwidth but no reads. An erasure code within each replica would make small holes harmless, and would not find them.
The requirement is about a node that keeps fewer copies. The new test checks, for holes of 1, 10, 50 and 100% over 90 windows each, that a window fails exactly if it draws the hole, and about as often as six draws predict.

## s3fs

The gateway gets a signed, unconditional put, which S3 requires it to honour. It was down when the requests that show the mistake were made. The fault of the append is [reported to s3fs](https://github.com/s3fs-fuse/s3fs-fuse/issues/2581) by others,
and [a change there](https://github.com/s3fs-fuse/s3fs-fuse/pull/2866) addresses it. The check ran no version of s3fs. `boto3_saves_shares_and_restores_a_version` holds that an overwritten version can be brought back.
