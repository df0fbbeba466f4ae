# Attaching an old disk erased a node's sound segments

**Who found it.** An independent tester, a model.

## How it showed

A node was the last holder of some files. Its operator attached an old disk with rotten copies of the same segments, or a `cp -a` that had been cut short.
At the start the node erased the sound copies and kept the damaged ones, and the files were lost.

## The cause

When two slots had the same segment, `attach` kept the one with the later time, or on a tie the one that it loaded last. It read neither, and erased the other without a `DeletePermit`.
The rule was written for a segment that had been moved off a failing disk, where the later copy is known to be the sound one.

## The fix

The index keeps every copy. A read, a proof or a scrub tries each in turn, and the one that passes is read first from then on. When a disk vanishes, or its table fails while it is being loaded, the copies on other disks take its places.
`Disk::erase` now takes the permit, so a slot that could ever be read is freed only by `Reclaimer`. The disk still frees slots that no index has named: those of a write that failed or was overtaken by an equal one, and one with no legible record whose segment has just been stored again.

| rejected | why |
|---|---|
| Scrub both, and erase the worse | If both are sound, a backup disk that is attached for an hour could empty the main one. It would also read a whole disk before the node starts |
| Erase the old copy after moving a segment off a failing disk, as before | That disk may recover, and the new one may be the one that is unplugged |

## The tests

`two_disks_with_the_same_segments_make_up_for_each_other_and_neither_is_erased` and `either_of_two_disks_with_the_same_segments_can_be_unplugged`, in `crates/node/tests/parts/disks.rs`.

## The cost

A duplicate takes its room, and about 200 bytes of memory, until its replica is deleted. The node offers the ledger that much less. A read of a segment that has a duplicate hashes it once more. No format has changed.
