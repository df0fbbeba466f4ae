# The repair queue

**The problem.** An outage makes four million replicas due within one window. They must go out fewest survivors first, spread
evenly, without a pass over all of them in any block; and if the region comes back, most should never be repaired at all.

- **Queued by the sweep.** A replica is queued when its own fault is recorded, and a sector's entries are ranked again whenever one of
  its replicas changes health. That is 2,200 a second at full size, and never a burst. A node that gives notice is drained the same way, as
  the sweep reaches each replica.
- **From the end of each roster,** among equals, so that [closing a window moves little](flood-at-the-ledger.md#closing-a-window-took-seven-seconds).
- **Handed out to free hands.** Each node takes a few repairs at a time, and gets another when it finishes one. Dealing all four million
  at once would be even on paper, and would leave the slowest node's share waiting for days; it would also be four million records to
  take back when the region returns.
- **A third region is worth waiting for.** If the only nodes in a third region are busy, the repair waits. It settles for a
  third operator only when no third region has room at all, since a placement lasts two years.
- **Due means failing now.** Taken literally, "faulty in 4 of the last 16 windows" keeps a returned region due for 13 more windows, and an
  idle network would repair all of it and take its collateral. So a replica that passes any opening goes to the back, and one that passes
  the sweep of a later window leaves the queue. Its history stays: one more miss and it is due at once.
- **Nothing to copy from.** A sector whose three nodes are all silent leaves the queue, where it would sit in front for ever. The first
  answer from any of them puts it back. If they answer but have nothing to give, it stays, and [half the slots pass it by](protocol-review.md).

A repair that has begun is finished even if the old node returns. The old replica then keeps its challenges and its pay until that window
closes, and the new one has them from the next, so no window pays for four.
