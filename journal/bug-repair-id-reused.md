# After a restore, a repair could get the id of one from the lost history

**Who found it.** An independent tester suspected it from the code, and our test confirmed it.

**How it showed.** A backup is taken, a replica is repaired, and the backup is restored. The next repair of that sector got the same replica id. The test shows that much, and the rest follows from the node's code:

- A node that was still working on the old repair never heard that it had ended, and ignored a new one under that id.
- A node that had the old repair's segments kept them for the new one. If the old one had zeros in place of a segment that has been found since, the node would commit those as data, and forfeit its collateral for forgery.
- If another node got the id, the first one took that node's seat for its own when it looked for damage to heal.

**The cause.** A restore skips the ids of sectors, rounds and ticks that the lost history may have used. A replica's number comes from a counter in its sector, which went back with the backup.

**The fix.** In a sector from before the latest restore, repairs are numbered from the restore's number times 2^24. Every lower number counts as a repair that is over, so nodes stop working on those. What they made is kept, as before.
No sector's record is rewritten, so a restore takes no longer.

**The test.** `no_repair_gets_the_id_of_one_that_a_lost_history_began`, which fails without the fix.

**The cost.** It is in version 9 of the rules. Those replicas have long numbers, such as `7.16777216`. A node that is dealt a repair which it had already made in the lost history seals it again, beside the old copy.

Version 9 reads the records of version 8 as they are. A ledger that is under version 8 goes on by its rules until it is restored, so that its verifiers can be upgraded one at a time:
see `a_ledger_under_the_previous_rules_goes_on_by_them_until_it_is_restored`. The previous build refuses a ledger that is under version 9.
