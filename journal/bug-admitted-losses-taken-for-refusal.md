# A node that admitted its losses forfeited as if it had refused to serve

*This page describes the code at b1aef5fb, which has since been removed.*

**Who found it.** An independent check, by reading. The test below confirmed it.

## How it showed

A node ran on without one of its disks, and its replicas lay partly on that disk. Each window, a service inspection asked for a segment there, and the node reported that segment before the verifiers gave up.
After `repair_after` such windows all its replicas were replaced, and it forfeited all their collateral at once, although the disk came back intact. In the test that was 240,000 credits.
A node that had simply been switched off could have redeemed them for 3,840.

## The cause

The ledger counts the service inspections that a node has failed in a row, and did not ask whether the node had admitted those losses. That one count both stopped its pay and barred redemption.

## The fix

The ledger records whether the node had reported the segment, or given up the replica, before every failure in the run. If so, the run does not bar redemption.
It still counts for everything else: all the node's replicas are faulty, unpaid and replaced, and it is given nothing new. Otherwise a node could report each segment that it was asked for, and be paid for all the rest without ever serving.

A cheater that reports each segment pays the fee on every replica, and gets the rest back only by handing over the whole copy. It could always have had those terms by falling silent or giving up its replicas one window sooner.
One failure that it had not admitted bars redemption as before, wherever in the run it comes.

## The tests

In the ledger's `redemption` tests, `a_node_that_admits_each_loss_can_redeem_however_many_service_inspections_it_fails` failed before the fix.
`a_node_that_stops_serving_forfeits_if_any_one_of_its_failures_was_not_admitted` holds the other side. We did not try it on real processes.

## The cost

One more table, in version 9 of the rules. A ledger under version 8 keeps the bug, so stop a node there while a disk is unplugged.
`a_node_that_admits_each_loss_can_redeem_under_the_previous_rules` shows that, and is expected to fail.
