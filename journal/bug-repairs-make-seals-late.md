# A node's own repairs used up the slack of the seals that it owed

**Who found it.** An independent check saw honest nodes fail windows for late seals while they were repairing, and doubted that [a lack of cores](bug-busy-node-seals-late.md) was the whole cause.

## How it showed

The records do not time seals, so they do not prove the cause. They show repairs of one segment that took up to 8 s on a node that failed a window. Tests of the queue then showed three ways in which work with no deadline went ahead of a tail.

- While repairs, healing or spare pads held every thread, a tail waited until only twice its expected time was left. For a quick seal that is a fraction of a second, where it should have had a third of a window. Those batches run at low priority, so on a busy machine they hold a thread for long.
- Such batches also counted against the extra threads that late tails may take.
- Repairs filled a late tail's lanes until its batch needed two thirds of the time that was left.

## The fix

A tail that is ready waits for batches with no deadline for at most a quarter of the time that it has left, and not once it has under twice what it needs. After that they do not count against its threads.
We first had it start as soon as it had under three times what it needs, but the simulated flood then gave one survivor too many repairs. So repairs can still take a slow seal's slack from threefold to twofold.
Work with no deadline joins its batch only while the batch, at its slowest recent speed, would need under half of the time that is left.

Redemptions were not a cause that we could find: they seal nothing, and verifiers' fetches [already give way](bug-readers-make-seals-late.md).

## The tests

`repairs_on_every_thread_do_not_use_up_a_tail_s_slack`, `repairs_take_neither_a_late_tail_s_extra_thread_nor_one_of_their_own` and `repairs_share_a_tail_s_batch_only_as_far_as_that_does_not_make_it_late` failed before the fix.

## The cost

A node that is repairing runs more batches at once: up to twice its threads, and three times while tails are late, where the most was twice. Each has its segments in memory. Repairs get fewer of the tails' spare lanes.

A repair that has begun is not paused, so it still shares a core with a tail until that tail goes on at normal priority. A node that is short of cores can still seal late.
