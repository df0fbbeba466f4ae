# The command line checks, and does not guess

Four wrong answers had one cause. The lab's folder lacked a fact, and the command chose the likelier reading. Each fix records that fact, and deletes the rule that guessed it.

## Whose receipts are these?

**The problem.** A dishonest gateway could give a lab's second key another tenant's name. The first key's `audit`, `get` and `renew` then left out what the second had saved, and exited 0.
[Earlier attempts](bug-audit-left-out-a-second-key.md) tracked which tenants each key had seen or inherited. None could work, since that lie and two honest tenants leave the same folder.

| option | why not, or why |
|---|---|
| hold every key to every receipt | Tried before: an honest second tenant fails the first one's audits |
| a subfolder for each tenant | The gateway would choose the subfolder, so the lie still works |
| **pin the folder to one tenant** | The lie fails at the `put`, before anything is sent. Only the lab can say that there is a second tenant |

The pin is the tenant's name and the gateway's key. A quote now names both, so another tenant's key is refused before it pays or deletes. That is only the gateway's word, so every receipt is checked against the pin too.
The inherited tenants, the rival receipts and the marks for one key are gone. Such a mark in a stored folder is still honoured for its key. A folder with no pin is read once to find its tenant, and one with several asks for `--tenant`.

**The cost.** A second honest tenant in the same folder must pass `--tenant` every time. So must a lab that uses two gateways with different keys, unless it gives each a folder.

**Two mistakes on the way.** `receipt` at first compared a fetched receipt only with those of the tenant that it named, so a forgery under another key drew no warning. Reading a failure of `renewal::zeros_under_the_files_checksum_pass_neither_renew_nor_audit` showed that.
The pin file was first made when the folder was opened, before `put` walked its files. With the receipts inside the saved folder, `put` would have saved that file and then changed it. We saw this by reading, and it is now written with the first receipt.

## Whose deletion was that?

**The problem.** An `rm` that had no answer [excused any later removal](bug-interrupted-rm-left-no-record.md) of that file.

`rm` now syncs a random id beside the receipt, and sends it. The tombstone keeps it. A file that is not listed counts as the lab's own deletion only if the gateway shows that id.
The question does not contain the id, so a gateway that never got the deletion cannot claim it. The rules about which errors mean that nothing happened are gone, and so is the audit's step that cleared marks.

| where the tombstone could keep it | |
|---|---|
| a new kind of entry, or a second format of metadata | A standby gateway on the earlier build could not decode such a tombstone |
| a column of the catalogue | A rebuild would lose it |
| **the label's SHA-256 field** | A tombstone never used it, so no format changes, and a rebuild keeps it |

An unanswered `rm` from the earlier build has no id. If its file is gone, it is now reported missing until `audit --accept-deletions`. The same happens if the lab's deletion joined someone else's that was in flight.

## Which receipt says more?

A gateway on an old copy of its catalogue serves the masked receipt again, and that [replaced the sealed one](bug-masked-receipt-replaced-the-sealed.md). The guard existed only for receipts that came as files. All receipts now pass through it.

## Will it be renewed?

A report gave the end of a file's sectors, and passed a bucket whose renewal was off without a word. It now gives each file's own paid date, and whether the gateway will renew it, marked as the gateway's word.
We chose not to fail such an audit, since a lab may mean its files to end, and they are intact until then.

## Tests

In `own_receipts`: `nothing_counts_as_saved_or_deleted_under_another_tenant_s_name`, `a_folder_with_no_pin_belongs_to_the_tenant_of_its_receipts_and_with_two_asks_which`, and `an_rm_that_never_arrived_does_not_excuse_a_removal_by_someone_else`, which includes a rebuild.
Also `quick_receipts::an_old_catalogue_does_not_take_the_sealed_receipt_from_the_labs_folder` and `audit::an_audit_says_when_each_file_ends_and_whether_it_will_be_renewed`.
No test covers the id of a tombstone that is saved again near the end of its term, or a report's `short_of_credit`.

We also had b1aef5fb's binary fill a folder with an overwrite, sealed receipts and a deletion. `audit`, both kinds of `get`, `renew` and `rm` of this build were right on it, and the earlier build's `audit` still passed afterwards.
