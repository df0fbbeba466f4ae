# A repeated put or a copy got SlowDown while new puts waited

**Who found it.** An independent tester, a model.

**How it showed.** While pads were short, a client with one request open sent a saved file again, and got `SlowDown` after 2 s. Copies, changes of tags and repeated completions took the same path.

**The cause.** The archive shed any small write after 2 s without pads, unless its caller asked it to wait. Callers had been taught to ask one at a time: puts, deletions, and changes to buckets.

**The fix.** Every write waits. The one exception is made in one place, for a put that admission control has found to be part of a flood.
A repeated put in a flood waits too, since it adds only a record.

**The test.** `with_no_free_pad_a_repeated_put_and_a_small_copy_wait`, which failed before.

**The cost.** A flood of copies is no longer shed after 2 s. It is bounded by its tenant's share of `queue_bytes`.
