# After a restore, a file from before the backup got an invalid receipt

**Who found it.** An independent tester, who took sealed receipts on both sides of a restore.

**How it showed.** The gateway answered 200 with a receipt that `verify` rejected. `get` and `audit` failed for that file until the catalogue was rebuilt.

**The cause.** The catalogue keeps each certificate once, named by its sector and its number of segments, and kept the first that it met. A segment that is still filling in a backup is cut short by the restore.
If the lost history had filled it further and certified it, the restored ledger certified another data root under the same name. The catalogue stored the new claim, and went on handing it out with the old certificate.

**The fix.** A certificate whose name is taken by one with other contents goes in the table `rival_certificates`. A claim is given the one that its paths lead to.
Replacing the old certificate would have broken the receipts that rest on it, which the gateway needs in order to read those files and save them again.

**The test** is `each_claim_gets_its_own_certificate_when_a_restore_has_cut_a_segment_short`, on both databases.

**The cost.** The catalogue has one more table, and makes one more query for each sealed certificate that it reads or meets again. A receipt that an earlier build has already spoiled stays so until the catalogue is rebuilt.
