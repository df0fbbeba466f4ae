# `audit` passed when the lab's own receipt was damaged or behind a link

**Who found it.** An independent tester.

**How it showed.** One bit flipped in a receipt in the lab's folder, or the lab moved a bucket's receipts to another disk and left a symbolic link. `audit` then passed with no warning, even after someone else had deleted or overwritten the file.
Separately, `audit` failed for a file that the lab had deleted with `rm`, if `rm` was the first use of a new access key.

**The cause.** The search for receipts followed no links, and silently left out whatever it could not read, parse or verify. And a new key learns its tenant from a receipt, which `rm` never fetched, so the deletion was recorded for that key alone.

**The fix.** The search follows links, and verifies every receipt under the name. If one is damaged, or a folder cannot be read, `audit` fails and names it, and so does `get` by name, unless it is given `--accept-changes`.
So does a plain `renew`, which a second tester got to adopt someone else's overwrite. `put`, `renew --days`, `rm` and `get` with a receipt warn and go on, since their work must not wait. A receipt that is written to another disk is synced there. When in doubt, `rm` fetches the file's receipt first.

**The tests.** In `tests/network/own_receipts.rs`: `a_receipt_of_the_labs_own_that_is_damaged_is_not_passed_over`, `receipts_behind_a_link_count_and_one_that_leads_nowhere_fails_the_audit` and `a_deletion_with_a_new_access_key_counts_for_the_tenant_s_other_keys`.

**The cost.** A receipt does not name its network, so another network's receipt for the same name looks damaged. Give each network a folder of its own, as the default does. Saving receipts behind a link to another disk takes one sync for each.
