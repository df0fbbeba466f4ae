# Harm the real binary through one preloaded library, and judge only the record

**The problem.** The promises had been tested by those who wrote the code, one failure at a time. We wanted many failures at once, a judge
that knows only the documents, nothing in the shipped binary, and no need for root.

| how to harm | for | against |
|---|---|---|
| namespaces, `tc`, device mapper | the real thing | needs root, which CI may lack |
| a TCP proxy on each link | plain Rust | about 200 listeners in one process, whose own stalls would look like late proofs from every node |
| hooks in the binary | exact | test code in what we ship |
| **a preloaded library and a shared control file** | disks, clocks and links alike; a sound link costs a table lookup | C; it misses raw system calls, of which our data path has only `fallocate` and `statvfs` |

Only the last was built. It holds bytes back at the receiver, which is how loss and partitions look through TCP. A failed sync also loses the
writes before it, and says so once, as Linux does. It cannot tear a write or cut the power.

## What the checkers may assume

- **Windows are placed on our clock by polling,** and an answer may be 3 s old. So a node must fail only a window that surely lay inside its harm, and
  must pass only one that surely lay outside. The rest prove nothing, and the report counts the cases that each checker really had.
- **An upload with no answer** may land at any later time, but counts as saved from the moment that anyone sees it.
- **Each key has one writer at a time,** so a read is checked against that key's writes alone, with no search for an order.

## Wrong guesses

- We took two certificates for the same sector and length to be equal, and all of the first six runs failed. A gateway that rebuilds its catalogue asks
  for them again, and gets the replicas as they stand after repair. Both are true, and keeping the first three for ever would add to every repaired
  sector on the ledger. The checker now requires the same root, owner and term, and the same node and commitment for each replica number.
- The planted bug in reads went uncaught at first, and so the trial after the storm now waits until its two nodes hold three replicas each: a wild storm leaves some almost empty.
- A network that converges may hide a verifier that follows but has stopped voting, since three are enough. Each run now pauses two others in turn.

## Starved verifiers

With four networks on four cores, 78 of 200 runs failed, all once a node had been made late for good: within four minutes the lost node was not rebuilt, and in a few not even
marked. In the run that we read, verifiers abstained from slots 1,305 times as `stalled`, and the ledger stayed in one window for 140 s while uploads went on. Abstaining is right, or our
slowness would be a node's fault. But it covered the whole slot, so plain misses by other nodes went unreported too, and repair waits for windows. We
[changed the rule](abstention.md), and no priority or timer. The seeds, limits and load are as they were.

| dev build, four networks on four cores | seeds | too slow | other failures |
|---|---|---|---|
| 0485375, just before the change | 1 to 8 | 6 | |
| with it, on the same two VMs | 1 to 8 | 0 | |
| 3049da7 | 1 to 200 | 0 | 45 |
| 47e5156 | 1 to 200 | 0 | 174 |
| 5ada976, in [an independent check](final-check.md#the-checks-before) | 1 to 200 | 0 | none |
| with [debts](abstention.md#debts), and [a full link](full-link.md) counted during a challenge only | 1 to 16 | 0 | none |
| and with the four deadlines before it | 17 to 32 | 0 | none |

**Seed 45 was the checker's fault.** An empty file was saved, a second under the same key was refused, and the first one's receipt was put down to the second.
A receipt may now be an earlier write's if the bytes are the same, unless that write's receipts named other sectors. The same record then passes.

**Seed 174 was real.** A gateway's disk was copied while it was catching up, and later put back. The gateway took that catalogue for whole, and for a few seconds answered
404 for saved files. 1e560f1 had meanwhile [closed that hole](sharing-a-catalogue.md), with a test. It needs a copy taken within a second or two, so it says little that seeds 173 to 176 pass on 277666a.

## Rot in the catalogue

SQLite checks no bytes, and a claim holds its file's key. A checksum on each claim would stop wrong bytes, but rot in an index would still hide a file or show an
old version. Checking everything at the start does not scale to five billion files. So each page has 8 bytes of hash, added by a thin layer under SQLite
(`catalogue/src/pages.rs`), at the price of a second place with `unsafe`.
