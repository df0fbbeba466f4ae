# A copy on an unplugged disk could not be redeemed if verifiers had asked for it

**Who found it.** An independent check, by reading.

## How it showed

A node ran on without one of its disks, and had no room to refill. Verifiers asked for a segment on that disk, in a service inspection or for a demand. When the replica was replaced, the node forfeited all its collateral at once, although the disk came back with the copy intact.

## The cause

A replica cannot be redeemed if verifiers fail to read a segment that its node has neither reported nor given up. A node reported damage only after it had tried to heal it, and without room it did not try.
It gives a replica up only after a window, and not while another replica is failing. A read fails after half a window.

## The fix

The ledger's rules are unchanged, so a cheater can do nothing that it could not do before. When f+1 verifiers have asked a node for a segment that it cannot reach, and a disk is absent or there is no room to heal, the node reports that segment.
A read fails only after f+1 honest verifiers have each tried for half a window, so the report comes first.

The node does not report the whole disk, because verifiers would have to read every segment again before its replicas passed. For the same reason f verifiers are not enough to make it report anything.

## The tests

`a_node_admits_that_a_segment_is_on_a_vanished_disk_when_verifiers_ask_for_it` failed before the fix, and so did `a_copy_that_verifiers_asked_for_while_its_disk_was_unplugged_is_redeemed` on real processes.

## The cost

A replica whose disk returns, or which is refilled, while verifiers are still trying is now faulty until they have read that segment again.

A reported segment still fails its service inspection. A node that failed `repair_after` of those in a row could not redeem, which [has since been fixed](bug-admitted-losses-taken-for-refusal.md).
