# A rebuild advised giving up files that were intact

**The problem.** In [the promise check's `signers`](promise-check.md#the-runs-on-lanes), a rebuild could read a masked batch but not certify it. Its log said to name the sector in `lost_sectors` if it was lost for good.
An operator whose node really was gone would have done so. The gateway then called its catalogue complete without those files, although two nodes held them. `such_a_batch_is_not_given_up_although_its_sector_is_named_as_lost` showed that.

**The fix.** A rebuild reads a whole batch before it tries to save it again, so it knows when nothing is lost. Such a segment now stays a gap whatever `lost_sectors` says, and the log names what it needs. A batch that could not be read in time can still be given up, since its nodes may all be gone.

**What remains.** Its files still give errors until its node returns or a third operator has room.

| option | why not |
|---|---|
| Nodes fetch each certificate at once, and not every half slot | It narrows the gap without closing it, since the lab has its receipt first |
| The gateway stores the certificate on the nodes before it answers | It closes the gap, but needs a new call, and adds a round trip and a sync to every upload |
| Verifiers sign for a batch that they did not see challenged | A certificate would no longer show that three replicas passed |
| The catalogue holds files that have no certificate | Receipts, copies and renewals all assume one |

None was built or measured. `a_rebuild_serves_a_batch_that_it_can_read_and_cannot_certify` is expected to fail.
