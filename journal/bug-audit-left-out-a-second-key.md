# `audit` left out files that the lab had saved with another access key

**Who found it.** It was a known remainder of [an earlier fix](bug-audit-wrong-verdicts.md).

**How it showed.** A dishonest gateway gave a lab's second key another tenant's name. An audit with the first key left out every file that the second had saved, warned, and exited 0. So did `get` and `renew` of the folder.

**The cause.** A key was held only to the tenants that it had seen, or that were there before it. A later tenant was taken to be someone else, although only the gateway said so.

**The fix.** Nothing in the folder tells that lie from two honest tenants, so the commands no longer guess. Every receipt counts, unless the lab names its tenant with `--tenant`. A file that the gateway does not list to this key fails `audit`, `get` and `renew`, as any missing file does.
If both tenants have the name, the key's own receipt is checked as before. The other one fails the audit too, unless it has the same checksums as a file that is audited, or was deleted. `--accept-deletions` sets either kind aside for this key alone.

**The test** is `own_receipts::an_audit_covers_a_file_that_the_gateway_saved_under_another_tenant_s_name`, which used to be expected to fail.
`two_tenants_receipts_are_kept_apart_but_never_on_the_gateways_word` and `a_deletion_with_a_new_access_key_counts_although_another_tenant_has_the_same_name` relied on the guess, and now name the first tenant.

**That fix let `--accept-deletions` set the lab's own file aside.** An independent check saw it by reading. For a key that was sure of neither tenant, the receipt with the lower version was taken for the other tenant's, even if it was the lab's.
It was marked as deleted while its file was still listed, so a later removal by anyone passed that key's audit. A receipt is now set aside only if its name is not listed, or if the gateway shows a receipt of another tenant for it. Otherwise the audit fails, and asks for `--tenant`.
`own_receipts::accepting_deletions_never_sets_aside_the_receipt_of_a_file_that_is_listed` fails without that. It costs one more request for each such name.

**The cost.** If two tenants share both a folder of receipts and a bucket's name, the first now needs `--tenant` as well as the second. That includes a collaborator whose receipt was fetched with `get`.
If they have the same name at two gateways, each needs its own `--receipts`. The folders `.keys/KEY.inherited` are no longer written, so an earlier build does not hold a newer key to the tenants that came before it.

**Its limit.** With `--tenant`, other tenants' receipts are left out on the lab's word, with a warning that names them.

## What remains

Where both tenants have a name, `get` and `renew` deal with the key's own file, warn of the other, and exit 0. If the gateway made up the second tenant, that other file is the lab's latest version.
`own_receipts::get_and_renew_fail_if_a_later_version_was_saved_under_another_tenant_s_name` shows it, and is expected to fail.
