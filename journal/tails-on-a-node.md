# Tails on a node

**The problem.** A receipt no longer waits for a seal. So a node holds receipted bytes in a second, temporary form, must replace that form before a deadline, and must then delete it.
Each of those can go wrong: a sync too many slows every receipt, a late seal is a fault, and a wrong delete loses a file. [The guide](../docs/operations/node.md#pads-and-tails) says what a node does. This page says why.

## One sync for a batch

| option | syncs before the signature | why not |
|---|---|---|
| The store's slots and table | 2: the data, then the record | A slot is a whole segment, and most batches are a few pages |
| A new file for each batch | 2: the file, then its folder | |
| One log for each segment | 1 | Two batches may be sent for one place, and one of them must later be cut out of it |
| **A file for each batch, created empty in advance** | **1** | |

The folder is synced once for up to 64 empty files, in the background. A file's name means nothing, and its checksummed header says what it holds, with the root of each page. So an opening is one
read of 4 KiB. A torn file was never signed for. The folder is [synced once more](bug-last-write-lost-with-one-disk.md) after the signature, when the first verifier fetches the batch.

A pad must be checked before it is used. Hashing all 16 MiB of one for each small batch, and again for each verifier, would cost more than the rest of the node's part of a receipt. So the hash trees of
recently used pads stay in memory (128 MiB at most), and only the batch's own pages are read and checked.

The first batch of a sector needs its owner and the replica's number, which only the ledger knows. That round trip would fall on about one batch in thirty, and so on the p99. `ExpectBatches` lets a gateway
have it made beforehand.

## When to seal

By the kernels' tables, 16 segments in lanes take 2.2 times as long as one alone, and 8 take 1.5 times. A seal on `rig` takes about 4 s. With 24 nodes and 1.4 MB/s, a node gets a segment every 5.7 s. By arithmetic:

| a segment waits for | segments in a batch | CPU seconds for each MB saved, sealing only |
|---|---|---|
| nothing | 1 | 11 |
| 15 s | 3 or 4 | 4.7 |
| **until a third of the 60 s window is left** | **7 or 8** | **2.3** |

Waiting has three costs: the bytes earn nothing, they stay in the weaker form, and a surprise leaves less time. On `production` the same rule would hold a lone segment for 20 minutes, so the wait also ends after
ten seals' time. The node cannot tell a segment that its owner is waiting for from any other complete one, so the owner says so with `SealSoon`.

A low priority and a deadline conflict on a busy machine, and an unprivileged thread cannot raise its priority again. So a batch starts on a low-priority child thread, and its parent takes over the same seal
when it falls behind. That needs no guess at what else runs on the machine.

The ration goes by the mean wall time of the last five batches, and the start of a batch by the worst. Contention alone never takes the ration below one, and an idle node with a poor measurement times a tenth
of a second of sealing every few slots. Otherwise a node that had once been slow would be given nothing, and never learn better. The ration is enforced when the node signs, and not by withdrawing pads: the ledger lends only what the node has signed for, and limits how often pads may be offered.

## When to delete

An unsaved batch looks exactly like a saved one under a ledger that has gone back in time. Sending all of them through the trash would keep a week of abandoned batches, and any quota on them would then lock out an
honest gateway. But no batch is saved until verifiers have challenged it on this node. So a batch that this process wrote, and that no verifier has touched, has no receipt whatever any ledger says, and can go as soon as
its signature is dead. That knowledge is kept only in memory, since writing it down would be a second sync on the receipt's path. After a restart every batch is treated as if it might have a receipt.

Masked pages are otherwise deleted only after the node has decoded its own sealed copy and found each batch in it. That costs one decode, under 2% of a seal in lanes.

## What we got wrong

- **A restored ledger can shorten a segment.** A backup taken while a segment was filling completes it with fewer batches than the nodes have, or have already sealed. The first version could never seal that
  segment, so all three honest nodes would have been overdue. Whole segments never had this problem, since a prefix of a sector is a sector. A node now masks the forgotten batches again, and seals the shorter segment.
- **The first quota counted everybody's unsaved batches,** to bound their sum. A reviewer showed that a dozen keys and 12 MB then made the node busy for every lab. The quotas are now by owner and by sector, and only
  the fee for opening a sector bounds the sum.
- **The ration first went by CPU time,** to keep it steady. With several test networks on four cores, nodes then took 28 segments each that they could not seal, and were faulted where they should have refused.
  Load that arrives after the segments were taken can still do that, if it slows a node more than about twofold.
- **A disk's rest outlasted a seal's deadline.** After one failed write a disk takes nothing for 30 s, which was harmless while a node could decline any upload. In a storm (seed 420060 on `quick`), a disk that was full
  for 0.6 s made two honest nodes overdue. A seal that is owed now tries a resting disk too. It may also use the room that is set aside for tails, since on a
  nearly full node new pads could take the slot that a signed batch needed.
- **The ration ignored the uplink.** Beside a greedy reader (seed 420047 on `quick`), a node kept taking batches, whose checks crowded out those of its seals until they timed out, and it was faulted.
  New batches now give way when a seal's check is late.
- **Old pads were withdrawn as soon as one new pad was ready.** But new sectors keep the old seal until enough nodes have new pads.
- **Damage that nobody could heal flooded the log,** with over a hundred lines a window for one segment, since every retry and every missing opening had a line. Each kind of failure now has one a window for each replica.
- **A replica that was all tail was never given up** when its disk vanished, because only sealed segments counted as missing.

## One queue for all seals

Repairs had a scheduler of their own, at nice 19 and with pauses on a crowded machine, to protect the seals that receipts waited for. They now share the tails' queue and its lanes.
They have no deadline there: an overdue tail is a fault, while a slow repair is only hedged, so a backlog of repairs must never come first. Strict priority could starve them under steady uploads,
so they get every fourth batch while the tails have slack. What a flood of repairs now does to receipts has not been measured.

## What is left

- A node that finds a masked batch rotten must fault itself before its peers will serve it. That is the price of not letting a cheater fetch its tail on demand.
- Pads and tails are only ever on the first disk.
