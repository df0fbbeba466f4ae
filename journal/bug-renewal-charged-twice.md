# A renewal was charged twice if ledger and catalogue were lost together

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** The ledger was restored from before a renewal, and the catalogue was rebuilt. The tenant paid for that renewal a second time.

**The cause.** The file of usage kept the charge. Only the renewal's entry said what it had paid for, and that was gone, so the files fell due again.

**The fix.** The file of usage now also has each tenant's recent charges for renewals, summed by sixteenths of a term. A catalogue sums the entries that it records in the same way. Once it has no gap, it gives back whatever was charged in a period and is in no entry,
provided that no entry of that period can have ended yet. The files are then renewed and charged for as usual, so the tenant pays once. Time from an older period is past its grace period, and is never charged for anyway. A renewal's entry in one of the `lost_sectors` is covered too.

**The test** is `a_renewal_whose_entry_is_lost_with_the_catalogue_is_refunded_once`.

**The cost.** The file has a new field, with at most about 16 sums for each tenant. Older files can still be read. Renewals that were charged by an earlier release are not covered.
