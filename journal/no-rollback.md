# Recovery that never rolls the ledger back

**The problem.** A verifier kept its blocks in `data_dir`, the folder that may be lost. So when every verifier lost it, [a restore](ledger-backups.md) went back to the backup and began a new history.
Nodes and receipts did not go back, and gateways had to work out from the nodes what had been saved since. Verifiers that were put back from snapshots, keys and all, did not notice at all: they forked, and a rebuilt gateway gave an overwritten version with a 200 and a saved file as a 404.

## What the old design cost

- Over fifteen pages of this journal are bugs of it, from [deleted files that returned](bug-deleted-files-returned-after-a-restore.md) to [withdrawn verdicts](bug-restore-withdraws-verdicts.md). Most fixes ended in a section on what remains.
- Some cases could not be fixed. A write that the ledger refused and one that it saved can leave the same bytes on the same nodes, so [any rule gets one of them wrong](bug-restore-and-lost-catalogue.md).
- Removing it deleted about 2,300 lines from the gateway and its tests, and 770 from the node's.
- The operator's procedure had six steps, a number that all verifiers had to agree on, and a table of nine consequences. It is now one command, and is needed only when two copies of the state are both gone.

None of it was necessary. A restore already needed the `secrets_dir` of 2f+1 verifiers, and each syncs a block before it votes to finalize it. The blocks were only in the wrong folder.

## Where the log starts

The log now lives beside the votes, and needs a state to be replayed from.

| option | against |
|---|---|
| keep every block since the genesis | At 0.8 KB a block and five idle blocks a second, 250 GB in two years, and a liar can make each block 4 MiB |
| keep the blocks since the operator's last backup | An operator who makes a backup and loses the file is worse off than one who never made any |
| keep the checkpoint itself in `secrets_dir` | One copy, rewritten every 256 blocks on the disk that each vote waits for |
| **a local backup, and the blocks since the operator's last one** | A second copy of the ledger on that disk, rewritten about once a day |

So emptying every `data_dir` needs no operator at all. The operator's backup covers damage to the local one too. `restore` accepts only the backup whose digest this verifier recorded: the file's own digest shows damage, but anyone who alters it can compute that again.

A verifier that fetches a checkpoint from its peers may skip blocks, which leaves a hole in its log. We first meant to ask consensus whether the log had one, but it deletes in sections of 256 blocks, so one block's presence proves nothing about the next.
The watermark is a height up to which the log is known to be whole. A verifier that resumes from any later checkpoint takes a local backup first. That is sometimes needless, as after a crash while catching up, and then costs one write of the ledger and an alert.

A backup used to die with its committee, whose shares a new history needed. A replay passes through the handover like any other block, so that rule and the wait for a new checkpoint went too.

## Answering only from confirmed states

Verifiers used to answer at once if 2f+1 had announced the same build. [An announcement never expired](bug-new-build-announced-late.md), so they could answer from a state that nobody confirmed.
They now always wait for 2f+1 attestations, which adds one message delay between verifiers to each block. We have not measured that on a quiet machine. The hash of the source code went with the shortcut.

## Witnesses

Verifiers that are all rolled back agree with each other, so only someone else can tell them. Nodes and gateways hold [marks](../docs/design/protocol.md#witnesses). In this first design, [since replaced](bug-short-rollback-unnoticed.md), a mark was the network's signature on a recent block.

| choice | why |
|---|---|
| Verifiers combine the shares, and a witness checks one signature | Otherwise every node would fetch and combine 2f+1 shares in each slot, and first have to pick a height |
| A witness shows its mark to get a newer one | If it only fetched, a fork that had passed its height would overwrite the evidence |
| A verifier below a mark does not vote either | If it only kept silent, it would build a fork up to that height, and the real log could then be contradicted by a signed mark |
| A running verifier holds back for a mark at most every 10 s | A liar can get a mark on each newest block, and would keep the slowest honest verifier silent, whose share every certificate then needs |

The first version asked the nodes once, and went on if none replied, so that a network could start without them. But then verifiers that were rolled back while the nodes were down went on from the old ledger, and stopped only when one returned, as our test of it showed.
They now wait for a node, unless f+1 peers are answering already. A network whose nodes are all gone needs one step from its operators, which the log names.

## What it costs a receipt

We timed b1aef5fb and a64ca3f1 in turn, three times each, on 32 cores without AVX-512. There were 16 nodes and 4 verifiers in four regions 80 ms apart, made with network namespaces on one machine, and a seal of one round, which is insecure. The load was `cargo xtask fleet DIR --seconds 60 --hurry`.

| seconds | b1aef5fb | a64ca3f1 |
|---|---|---|
| p50 receipt | 1.05, 1.14, 1.03 | **1.27, 1.25, 1.16** |
| p99 receipt | 4.84, 2.87, 2.07 | 2.45, 2.45, 2.22 |
| p99 read | 0.32, 0.74, 0.32 | 0.36, 0.33, 0.30 |

The median is about 0.2 s slower. The likely cause is that each step of a receipt now waits for 2f+1 verifiers to confirm its state, but no change was timed alone. The p99s do not differ beyond the noise.
Nothing was refused or answered wrongly. The machine was short of CPU, so 6 to 10% of packets were held over 5 ms too long, and our time limit cut one run of each build short before it had read its files back.

## Limits

- Marks lagged receipts, and a gateway believed verifiers that had not seen its mark. Both lost acknowledged writes, and [both are fixed](bug-short-rollback-unnoticed.md). That page has the limit that remains.
- If more than f verifiers are rolled back but not all, they fetch the missing blocks, but [cannot know how they voted](never-vote-twice.md), and the ledger stays halted until their latest folders return.
- The local backup has not been timed at full size, where it is 13 GB on the disk that votes are synced to.
