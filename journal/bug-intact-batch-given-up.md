# A rebuild advised giving up files that were intact

**The problem.** In [the promise check's `signers`](promise-check.md#the-runs-on-lanes), a rebuild could read a masked batch but not certify it. Its log said to name the sector in `lost_sectors` if it was lost for good.
An operator whose node really was gone would have done so. The gateway then called its catalogue complete without those files, although two nodes held them. `such_a_batch_is_not_given_up_although_its_sector_is_named_as_lost` showed that.

**The fix.** A rebuild reads a whole batch before it tries to save it again, so it knows when nothing is lost. Such a segment now stays a gap whatever `lost_sectors` says, and the log names what it needs. A batch that could not be read in time can still be given up, since its nodes may all be gone.

**What remained.** Its files still gave errors until its node returned or a third operator had room. [Nodes now keep the certificate](bug-certificate-was-not-on-the-nodes.md) before the gateway answers.
