# `audit` gave the wrong verdict in four ways

**Who found it.** An independent review of f3a18aa found all four cases.

**How it showed.**
1. It said "All passed", and `get` was silent, after someone else had removed a file, which also ends its renewal.
2. It failed for good once a file that the lab itself had removed reached its end.
3. In an outage it wrote no report for a lab with no receipts, so the last one that passed stayed.
4. It took two tenants' receipts for the same bucket and key as one file's.

**Cause.** Nothing recorded the lab's deletions, so an unlisted file could only be judged by its proofs. An error before the first file ended the command before the report. Receipts were looked up by bucket and key alone.

**Fix.** `rm` records each deletion beside the receipt, and `audit --accept-deletions` records those of other tools. Any other file with a receipt and no listing fails `audit`, `get` and `renew`. An audit that finds no file at all replaces any earlier report with one that fails.
The folder of receipts notes which tenants each access key has seen. A key only ever gains tenants, and a new key starts with all that are known, so a gateway cannot shed a lab's receipts by naming another tenant, even when a key is replaced. `--tenant` is the lab's own word.
A receipt that has come through the key outranks one that counts only in doubt, and deleting a file of the second kind is recorded for that key alone.

**Tests.** In `own_receipts`: `a_file_that_someone_else_removed_is_missed`, `an_audit_that_gets_no_listing` and `two_tenants_receipts_are_kept_apart`. `audit::an_audit_takes_neither_a_receipt_nor_a_listing_on_the_gateways_word` asserted the first of these bugs, and now expects a failure.

**Cost.** Deletions from before this build, and files that were left to end, have to be accepted once. A second tenant that shares a bucket's name with the first needs `--tenant`.
This still lets a gateway [hide the files of a lab's second key](bug-audit-left-out-a-second-key.md) from its first.
