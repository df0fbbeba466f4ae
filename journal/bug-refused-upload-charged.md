# An upload that the gateway refused took all of a lab's credit

**Who found it.** An independent review of f3a18aa found it, and suspected the price of the resent upload.

**How it showed.** A lab with credit for 60 MiB sent 100 MiB with boto3. It got 403 `AccountProblem`, had no file, and had no credit left.

**Cause.** Parts beyond an upload's first 16 MiB were charged as they were saved, and only each part alone was held against the balance.

**Fix.** A part's entry has no charge, and the completion is charged the whole price. A part is refused as soon as its upload as a whole costs more than the tenant has.
The gateway now pays for abandoned parts, so the catalogue counts what it has advanced to each tenant, less what completions have paid. It saves a part early only while that stays within all the credit that the tenant was ever given.
Further parts wait in the spool, under its own bounds, and are saved by a completion that has set its price aside. The tenant cannot make such a completion fail by replacing a part.

**A resent upload with gaps in its part numbers** was suspected of costing more than a copy, and did. A part was compared with the saved part at the index of its number. It is now compared with all up to that index.

**Test.** In `tests/boto/parts.py`, `test_an_upload_that_is_refused_or_aborted_costs_nothing` and `test_an_upload_with_gaps_in_its_numbers_is_sent_again_for_the_price_of_a_copy`, which fail without the fix.
`parts_are_saved_ahead_only_as_far_as_the_tenant_s_credit_goes` shows the bound on both databases. Two tests that asserted the charge for a part now assert that there is none.

**Cost.** A tenant can make the gateway lose as much as its credit is worth, and as much again after each rebuild of the catalogue, which forgets the count. A tenant that has done so needs room in the spool for a whole upload.
The schema has a new version. What an earlier release charged for an unfinished upload's parts is still taken off its completion.
