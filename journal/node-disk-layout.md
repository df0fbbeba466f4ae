# How a node lays out its disks

## The problem

A full node owes 133 openings every 2 s, from 20,000 replicas, on a disk that does 120 reads a
second. The sweep and the draws already use 6 of the 6.1 reads that we allow a replica each window,
so finding a block must cost nothing, even straight after a restart. And a node whose data was
deleted must not go on proving from open handles, which rules out keeping 20,000 files open.

## Options

Device reads for each opening, on a freshly mounted ext4 on a device of its own. There are 20,000
replicas of 24 segments, shrunk to 16 KiB. One slot is 133 openings.

| | first slot | slots 2-10 | slots 11-100 |
|---|---|---|---|
| a file for each replica, grown by appends (commit a39ba0c) | 3.45 | 2.01 | 1.70 |
| **slots in a few large files** | 1.06 | 1.00 | 0.99 |

    scale fill /mnt/x/d 24; umount /mnt/x; mount …; scale prove /mnt/x/d 24
    (cargo build -p node --example scale at 9ac3a7a; fill-files and prove-files at a39ba0c)

The first reads a folder, an inode and an extent block before it gets to the data: `filefrag` showed
24 extents in a file, and an inode holds four. At 2 reads an opening the disk needs 2.2 s for each
2 s slot, so it falls behind until the kernel has cached all that, and again whenever it forgets.
Preallocating would remove the extent block, but make a sector of one segment take the room of 24.
We did not build it.

We chose slots. All segments are the same size, so the allocator is a set of free numbers. The store
of 480,000 segments starts in 0.7 s with 73 reads, and the process peaks at 44 MiB (same command).
The price is that an operator cannot see replicas with `ls`. Shrunk, that store has as many files as
a real one but far fewer extents, so a real 4 TB disk will warm up more slowly than this.

A whole window on a slow disk is in [scale.md](../docs/reference/scale.md#the-storm-at-a-disk).

## The index

We began by planning a log of changes, with compaction. A table with one 144-byte record for each
slot needs neither: it never grows, and rot costs the records it touches and nothing after them.
A record that fails its check is a free slot, and that segment is healed from a peer. The scrubber
rewrites rotten records from memory, since otherwise nothing would notice until the next start.

The table is the only place that says what a slot holds. Losing it loses that disk's replicas, though
their bytes are there. A copy of the record in each slot would allow a salvage scan; it is not built.
The table has since been given [a mirror, and a rotten record no longer frees its slot](bug-rotten-metadata.md).

## The order of writes

    add:     (new shelf: create, sync the folder)  write data, sync  write records, sync  index  Commit
    delete:  index  blank the records, sync  punch holes  reuse the slots
    mend:    write the same bytes in place, sync

- Data and record could share one sync, since the record carries the root. But then a crash could
  leave a record for torn data, and a repeated `Store` would commit to it without sealing.
- **A failed sync is final.** The append is declined, the record is blanked, and the disk takes nothing
  for 30 s. Linux reports a write error once to each descriptor, so every writer opens its own: with a
  shared one, a second writer's sync would succeed.
- The table is synced at the start, because the last process may have died between write and sync.
- Mending in place is safe in a crash, since sound bytes are overwritten with themselves, and it works
  on a full disk. If that disk is failing, the segment goes to another, and the later record wins.
- A replica stays on one disk while there is room. Our first rule, the emptiest disk, would have spread
  each replica over all of them, so that losing one disk in four wounded nearly every replica.

Tests cut the files at each step, and fail the sync with a shelf that is a link to `/dev/null`. No test
cuts the power: the order above was read off `strace`, and is now [tested against a model of a power cut](bug-syncs-were-untested.md).

## Proofs first

Each disk has four threads that read only for proofs, in the order of the slots. While they read for a
challenge that f+1 verifiers sent, other work waits, for 2 s at most. Only two whole segments are being
read at any time, since what has been sent to the disk can no longer wait.

"The most senders first" turned out to need a cap at f+1: above that, a liar's vote would decide between
two honest challenges. Below it a challenge gets one thread, and nothing waits for it. Answers are kept
leaf by leaf and not as replies, or a liar could ask early, time out, and leave a spoilt reply for the rest.
