# `audit` left out files that the lab had saved with another access key

*This page describes the code at b1aef5fb, which has since been removed.* [A later page](checking-not-guessing.md) has the fix for what remained.

**Who found it.** It was a known remainder of [an earlier fix](bug-audit-wrong-verdicts.md).

**How it showed.** A dishonest gateway gave a lab's second key another tenant's name. An audit with the first key left out every file that the second had saved, warned, and exited 0. So did `get` and `renew` of the folder.

**The cause.** A key was held only to the tenants that it had seen, or that were there before it. A later tenant was taken to be someone else, although only the gateway said so.

**A fix was tried, and undone.** It held every key to every receipt in the folder, unless the lab named its tenant. That brought back [a worse bug](bug-audit-wrong-verdicts.md), which takes no dishonest gateway: once a second tenant had used the folder, the first tenant's audits failed for files that were never its own.

**What was kept.** Where two tenants' receipts both count for a key and share a name, the one that is not shown fails the audit too, unless it has the same checksums as a file that is audited, or was deleted. `--accept-deletions` sets it aside for this key alone.

**That let `--accept-deletions` set the lab's own file aside.** An independent check saw it by reading. For a key that was sure of neither tenant, the receipt with the lower version was taken for the other tenant's, even if it was the lab's.
It was marked as deleted while its file was still listed, so a later removal by anyone passed that key's audit. A receipt is now set aside only if its name is not listed, or if the gateway shows a receipt of another tenant for it. Otherwise the audit fails, and asks for `--tenant`.
`own_receipts::accepting_deletions_never_sets_aside_the_receipt_of_a_file_that_is_listed` fails without that. It costs one more request for each such name.

## What remains

The first key still leaves out a later tenant's receipts with only a warning. The folder and the gateway's answers are the same for that lie and for two honest tenants, so any rule is wrong for one of them. `--tenant` on the second key refuses the lie.
In `own_receipts`, `an_audit_covers_a_file_that_the_gateway_saved_under_another_tenant_s_name` and `get_and_renew_fail_if_a_later_version_was_saved_under_another_tenant_s_name` show it, and are expected to fail.
