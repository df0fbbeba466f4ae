# The gateway's side of lanes

**The problem.** The planner was built around two facts that [lanes](../docs/design/lanes.md) end. A segment took one batch at a time, so up to 24 of each class were filled at once. And a node's signature reserved nothing, so a batch could be hedged for free.

## Pacing

Batches now follow each other in one lane, and a second is begun only while 2 MiB are on their way to the first one's nodes. The model of the load that chose the number of segments is gone.
In the planner's tests on virtual time, with regions 80 ms apart and an assumed 0.14 s from the last signature to the receipt, the first version had a p99 of 0.33 s at the standard rate, and took 3.1 to 3.3 disk bytes a byte at 250 uploads a minute.

That version failed four ways, each found by an existing test:

- It took the oldest unused lane, so four sectors grew side by side and none filled. It now takes the longest sector's.
- It chose lanes on nodes that were holding up other batches at that moment.
- On a slow uplink every lane looked held up, so it began new ones until the pads ran out. A third lane now needs nodes with pads to spare.
- With one lane kept from the reserve of pads, a light tenant waited for consensus beside a heavy one. With two, the heavy tenant took them whenever another lane was being opened, and the light one was refused.

## Duplicates

A hedged batch may be kept twice. An entry names a batch by its hash, so a rebuild finds the file through either copy. If the catalogue knew of one only, it would forget the file when that ended, and then the tombstone.

| option | why not, or why |
|---|---|
| Wait for the first lane to close before the second try | It puts two rounds of consensus on the path whenever a node fails |
| Read back each batch that was kept without a receipt | It finds second copies of records, and not of batches that hold only pieces |
| Keep a tombstone while the record's sector lasts | Those sectors are renewed for their other files, so most tombstones would be kept for ever |
| **Note both lanes before the second is sent anything** | Chosen. It costs a retry one write, and no crash can lose the note. Which lanes kept the batch is looked up only when the file's sectors end |

A rebuild notes every batch that it reads. At first it noted only those that it saw twice in one attempt. So it missed a copy whose nodes returned later, and took the file for ended while a later rebuild could still find it.
Keeping the attempt's index would not have survived a restart. The price is a row for each batch, until its sector ends. A lookup passes over the batch's own sector, so it asks the ledger nothing more.

Two more ways to miss a copy were found by reading. Duplicates were looked up only for a version's current claim, and not for its other copies. And the bookmark could pass a piece that was still in flight, so a backup could be beyond its first lane and lack the note of its second.

## A takeover, and receipts that are ahead of the ledger

A copy, or a multipart upload's completion, can name a piece in another gateway's lane. If the ledger lacked that piece when the writer was taken over, its entry was dropped as no file. Deleting the key was then needless, and a later rebuild showed the file.
Freezing the living gateways' lanes would have stalled their uploads. Instead the takeover waits until 2f+1 verifiers list the last batch that the catalogue has of each open sector, which takes at most a slot.

## A batch that is kept without a receipt

After a crash, such a batch left its sector unread until it was sealed, so every older name waited. It is usually kept so because a node died, and the seal needs that node.
An independent check met the same wait for acknowledged files: one verifier had missed them, and another was down at the rebuild.

| option | why not, or why |
|---|---|
| Have the ledger certify whatever it keeps | A copy that failed its first challenge would get a receipt |
| Keep only its entries' keys in doubt until the seal | Those keys would wait for a repair. Renewals, settings, parts, charges and tombstones would each need a state for it |
| **Take a holder's certificate, or else save the same bytes in a fresh lane** | Chosen. Entries name a batch by its hash, so nothing else changes, and no key waits |

The recovery gives the verifiers 1 s, and the holders 3 s more. The gateway opens sectors before it is level only if it needs them for this. If that attempt is then interrupted it starts afresh, since the next would close its own sectors.

## What has run

All of it used the test profile, on four cores of a busy machine.

| run | result |
|---|---|
| six new tests in `crates/objects/tests/store.rs` | They pass. Five were also run with their fix switched off: three gave the wrong answer, and two had not finished after a minute. The one for holders' certificates was not |
| `a_rebuild_finds_files_whose_signers_are_too_few_and_whose_seal_lacks_a_node` | It passes in 16 s. A first version, with a signer down in place of its lost journal, got no answer in 240 s from the build before |
| `storesim --lanes --from 100`, 200 seeds, and 20 with `--terms` | None broken. 3,691 batches were sent twice, and 530 were saved again by a successor |
| `storesim --lanes --terms`, 24 seeds, with duplicates never looked up | **It did not catch that.** So only the tests in `store.rs` cover a duplicate that outlives its file |

### Ordinary failures

One run of `outages --cut`, with two gateways on PostgreSQL. No answer was wrong or stale.

| fault | it lasted | longest without a read | without a write | failed requests |
|---|---|---|---|---|
| none | | 0.54 s | 0.63 s | 0 |
| PostgreSQL is cut off | 15.05 s | 16.22 s | 16.37 s | 0 |
| it crashes and restarts | 0.25 s | 0.49 s | 0.64 s | 0 |
| a verifier goes down | | 0.16 s | 0.39 s | 0 |
| PostgreSQL restarts, with a verifier down | 0.17 s | 0.43 s | 0.51 s | 0 |
| the whole site does, with a verifier down | 0.30 s | 4.56 s | 4.84 s | 302 |

### Four shards in four regions

One run on the network of `tools/wan`, with 8 nodes, a seal of one round, and a script that is not in the repository. Beside each gateway, one client saved 16 KiB files in turn and read each back, with no retries. Each phase lasted 20 s.

| phase | uploads for each shard | median receipt | slowest |
|---|---|---|---|
| the first shard alone | 25 | 0.73 s | 1.3 s |
| all four | 27 | 0.41 to 0.43 s | 2.3 s |
| the other three, while the first is killed, emptied and rebuilt | 31 to 32 | 0.41 to 0.43 s | 1.1 s |

The lost shard answered after 13.9 s, with every file. No request to the others failed. The run does not show that a shard is as quick among four as alone: the load is light, and the first phase began on a new network, probably while its nodes were making pads on the same cores.

## What remains

- If nobody has a certificate for a batch, a node of its lane is down, and the gateway can save nothing at all, the sector is still a gap, and all older names wait.
- Two changes have no test: that the bookmark waits for pieces in flight, and that a recovery which is interrupted after it has opened sectors starts afresh.
- The simulation needs a schedule in which a duplicate outlives its file.
