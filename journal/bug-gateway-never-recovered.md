# Three states from which a gateway never recovered

**Who found it.** An independent review of f3a18aa found the first two, and an independent check of the promises found the third.

## A gap that a restore had cut short

**How it showed.** A gateway was catching up when the ledger was restored, and then never took a write again. **The cause:** the restored sector had fewer segments than its gap, which the gateway took for verifiers that were behind.
**The fix:** 2f+1 verifiers are asked, and a sector that they call closed is read as far as it goes. **The test** is `a_gap_that_is_longer_than_its_sector_does_not_stop_a_start`.

## An upload whose early part was gone

**How it showed.** A part was saved ahead of its completion, and the network lost it. Every completion got a 503, and sending the part again got a 200 and changed nothing. **The cause:** a part that the catalogue knew was taken to be saved, and its new copy was removed from the spool.
**The fix:** that copy stays unless the saved part can be read back, and the completion then takes its bytes from there. The part is not charged for again. After a restore, the gateway also saves such parts again by itself.
**The test** is `an_upload_whose_early_part_is_lost_is_completed_once_the_part_is_sent_again`. **The cost:** a part that is sent twice is read back from the nodes once.

## A second restart during a halt

**How it showed.** A lone gateway served reads after one restart while the ledger was halted, but not after a second. **The cause:** the first restart noted a new lease in the catalogue, which then no longer matched its witness.
**The fix:** the witness also notes the lease that is being asked for, and later runs ask for the same one until one of them is level. The catalogue is intact if the ledger has either lease, so it does not matter whether an earlier request has landed.
**The test** is `a_lone_gateway_serves_reads_however_often_it_restarts_during_a_halt`.
