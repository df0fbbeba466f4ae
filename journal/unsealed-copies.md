# Unsealed copies

## The problem

A cold read of 4 KiB decoded 16 MiB, which takes 0.2 to 0.9 s of a core with the real seal. A day's 20,000 reads a minute could therefore cost about as much as all its sealing. [A queue](reads-under-overload.md) protects receipts from that, but only by refusing reads.

## The roofline

A small read needs its pages, the hashes of its batch, and one proof. That is two reads of a disk and tens of microseconds of hashing, so the call itself should be most of the cost.

## Options

| option | outcome |
|---|---|
| The queue alone | Built, and measured below. A read still costs a decode. |
| A disk cache on the gateway | Not built. It needs hundreds of terabytes for the same coverage, unless reads favour new files. |
| Shorter segments | [They make sealing dearer.](seal-segment-size.md) |
| **One of the three holders keeps the decoded segment in empty room** | Chosen. The repair reserve is empty anyway, and the node already decodes each segment once before it deletes the masked pages. |

## The design, and its traps

- **A copy must never pass for the replica.** Verifiers, repairs and audits use the same read as labs did, so a copy would have cleared a rotten seal. That call stays on the sealed copy. Only a second call can reach a copy, if it says so and comes from a lab.
- **A torn copy must not make its node a liar.** The file is the pages' hashes and then the pages. A read names its batch's hash, so the node checks its own reply, and decodes if that fails. We had planned a checksummed list of batches, and found that nothing needed it.
- **A false position must not evict a sound copy.** A failed check deletes nothing. The copy is rewritten only once a decode has shown that the batch is there.
- **Copies must not shrink the node's offer.** Their bytes count as free, and they are evicted before each write of a segment or a pad.
- **Readers must not thrash it.** A read fills only free room. Only a newly sealed segment evicts, and only copies whose mean batch is in a larger power of two.
- **Write-back must not delay proofs.** A copy is synced in the same turns as sealed segments, and is left out if those have a backlog.

A node does not heal from its copy. If all three seals of a segment rot, a gateway can still read the file until the replicas are replaced, and the ledger reports it lost.

## Figures

Eight nodes across regions shared 12 cores of a busy machine, with a seal of one round and empty disks. Each figure is one run of a development build. The reads were of 4 KiB, at random places in a sealed file of 1.6 GB.

| reads | served from copies | nodes' CPU time for each, less that of an idle network |
|---|---|---|
| 2,000 ordinary ones | all | 1.5 ms |
| 40 with `no-cache`, as with the queue alone | none; 31 decodes | 32 ms for each decode |

A read from a copy never touches the seal, so it costs the same with the real one. [The queue's page](reads-under-overload.md#figures) has the receipts under a flood of each kind.

We did not measure a full disk. By arithmetic, a reserve of 12% holds copies of 41% of the labs' bytes, and the segments of small files are about 20% of a day's bytes. A burst of small files travels as one long batch, and so is evicted sooner than it deserves.

## What it costs

Each byte is hashed and written once more on one of its three nodes. Ordinary reads no longer find rot in a seal, which leaves that to the challenges, the scrub and audits. They go to a fixed holder, and not to the least busy.
A benchmark's disks are empty, so nearly all of its reads find a copy. A figure for reads must say how many did.
