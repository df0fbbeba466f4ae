# An honest node made its own seal late

**Who found it.** An independent review of f3a18aa showed all three cases, and [an independent check of tails](attacking-tails.md#left-open-the-worst-first) had warned of the first.

## How it showed

- Other programs left a node a share of its core that was enough for two and a half seals in a window. Its one seal was overdue.
- A tail that shared a batch with a repair had no deadline, so it never got priority.
- On a nearly full file system, a node took a batch that it then had no room to seal, and stayed faulty.

## The causes

- The queue waited for lanes to fill, and then ran at nice 5, going only by past batches and by CPU time. A load that began after the segment came was never seen.
- A batch took the deadline of its first segment, and repairs come first when it is their turn.
- The room for batches to come was taken from the configured capacity, but not from the file system's free space. The batch then used the room that had been counted for its seal.

## The fix

- While a segment with a deadline waits, the node measures every second what share of a core a thread gets, and starts early enough for that. A running batch measures its own speed,
  and goes on at normal priority if it would use over half of the time that is left. Readers then give way too.
- A batch has the earliest deadline of its segments.
- The unwritten part of the pads' reserve comes off the file system's free space. No more pads are promised than there are free slots, so batches that arrive together cannot all count on the last one.

## The tests

`a_machine_that_has_just_become_busy_ends_the_wait`, `a_batch_that_is_slower_than_expected_has_others_give_way_long_before_its_deadline`, `a_tail_that_rides_along_with_a_repair_keeps_its_deadline` and
`the_room_for_batches_to_come_is_kept_on_a_file_system_that_is_smaller_than_the_capacity`.

## The cost

The measurement takes 2% of one core while a segment waits. A busy machine seals narrower batches. A node whose file system is smaller than its `capacity_bytes` offers one segment less for each pad.
