# Audits passed while the lab's only receipt for a file ran out

**Who found it.** An independent tester.

**How it showed.** Another tool saved a file again with the same bytes, as `rclone sync` does to change its time. Only that version was renewed from then on. `audit` and `renew --until` went on passing, but once the first version's term was over, the lab's receipt no longer read the file.

**The cause.** Both commands checked the new version's bytes against the lab's receipt, and then did not keep the new receipt.

**The fix.** They keep it beside the old one, if it is a later version of the same tenant with the same bytes. They do not if any of the lab's receipts under that name is damaged, since that one may be for other bytes.

**The test** is `own_receipts::audit_and_renew_keep_the_receipt_of_a_later_version_only_if_it_has_the_same_bytes`. It fails without the fix.

**The cost.** One more receipt for each such version, and a sync at the end of each audit. The gateway is then held to that version, so an audit fails if a restore takes it away.
