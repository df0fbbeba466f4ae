# A disk that was away for a window left two replicas for good

**Who found it.** An independent tester, a model.

## How it showed

On a network of three operators, a node's disk died and was replaced three windows later. The node refilled it, but its replicas never passed again, and every sector stayed under-replicated.

## The cause

After a window without room for a lost replica, the node sent `GiveUp`. Such a replica never passes again, and the ledger never deals a repair to a node that has a seat in the sector. With three operators there is nobody else.

## The fix

A node no longer gives a replica up. The replica fails its challenges, and those strikes start a repair as in any outage. If no other node takes it, it passes again once it is back.
Giving up only when a successor exists was rejected, since the successor can die first.

## The tests

`with_three_operators_a_disk_that_is_replaced_late_passes_again` and `a_running_node_s_dead_disk_is_repaired_elsewhere`, in `tests/network/disks.rs`.

## The cost

The repair of a dead disk starts after `repair_after` strikes, and no longer after one window. The ledger charges the same for both.

## What remains

The ledger's rules are unchanged. A seat that an earlier build gave up still needs a fourth operator. So does one that the ledger itself marks as given up, because a repair was not delivered for its decode.
The rules must deal such a repair back to the seat's own node when it has no other place. `a_replica_that_was_given_up_is_dealt_back_if_no_other_operator_can_take_it` is expected to fail until then.
