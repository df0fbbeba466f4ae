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

## Seats that are given up already

A seat that an earlier release gave up still needed a fourth operator. So did one that the ledger marks as given up, because a repair was not delivered for its decode.

Under rules 11, a replica whose repair has no place is dealt back: it becomes an ordinary failing replica, which its node heals and proves. That waits until its strikes make it due anyway, so giving up gains nothing. A repaired replica must be decoded again before it earns.
Dealing a real repair to the seat's own node was rejected. The node would seal what it has already, and pay its repair fee and any forfeit to itself.

The tests are `a_replica_that_was_given_up_is_dealt_back_if_no_other_operator_can_take_it` and `an_undelivered_repair_that_is_dealt_back_earns_nothing_until_it_has_been_decoded`. A forged replica is never dealt back.
