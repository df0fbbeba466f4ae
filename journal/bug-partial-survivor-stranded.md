# A last holder with only part of a sector was no source for repair
**Who found it.** An independent review of f3a18aa pointed to the survivor with an old disk, and we showed the case while fixing [damaged metadata](bug-rotten-metadata.md).

## How it showed

Two of a sector's holders die. The third has sound copies of some segments and nothing of the others, because its disk is an old backup or one of its disks has died.
The sector was never repaired, and its sound segments came to be listed as lost and went with that node. Two survivors fared no better if there was one segment that both lacked.

## The cause

Once a sector was closed and sealed, the ledger kept only the Merkle root over its segments' data roots. A node kept each data root only beside its segment.
One missing data root therefore left repairers and verifiers unable to check any of the others.

## The fix

The ledger keeps a sector's data roots until its term ends. It already had them while the sector had a tail. Readers and repairers ask it when no holder can list them all,
and a verifier takes them from its own state. Repair then goes on as for any [lost segment](lost-segments.md): what is sound gets three replicas, and the rest is reported as lost.

These would have been cheaper:

| option | why not |
|---|---|
| Keep the whole list on each of a node's disks | An old backup was made before the later roots existed. |
| Keep a Merkle frontier on the ledger | The proof for a prefix is short, but a backup can end at any segment. The proofs for all prefixes together are about as long as the list. |
| Use the certificates that receipts hold | Repair would depend on the owner's gateway, and a certificate exists only for the prefixes that someone asked about. |
| Keep the lists on verifiers' disks, outside the ledger | It saves the memory. But it would need its own transfer to new verifiers, its own scrub and its own backup, which the ledger's pages already have. |

## The tests

In `tests/network/lost_segments.rs`, `all_that_is_on_a_last_holder_s_old_disk_is_repaired_and_the_rest_is_reported_lost` restores a backup that has sealed segments and a masked one.
`what_two_holders_have_left_is_repaired_although_neither_has_one_of_the_roots` takes different segments from two survivors. Both fail without the fix.
The ledger's random histories check after every step that each saved sector's roots can be listed, and that an ended sector leaves none.

## The cost

The ledger grows by 32 bytes for each segment, and about 50 more in memory for each sector. That is 2 MB for each TB of lab data on `production`.
At full size, with 4 PB, it is 7.6 GB more in a checkpoint or backup of 5 GB, and 8.3 GiB more in a verifier that peaked at 8.6. A verifier at that size now needs 32 GiB of memory in place of 16,
and misses the target of 10 GiB. Loading or fetching a checkpoint has two and a half times as many bytes to handle. These figures are arithmetic: the synthetic ledgers of the benchmarks have no such lists.

The new table is part of version 8 of the rules.

## The first batches of a segment

**How it showed.** The developer of the fix above found this, and left a test that was expected to fail. If the backup was made while a shared segment was still filling, and more batches followed, the whole segment was reported as lost.
The batches on the old disk could be read with their receipts, but they got no new replicas, and `audit` called their files lost.

**The cause.** A segment's data root is over the list of all its batches, and the ledger forgets that list. So a repairer cannot check the first few alone, and nothing on the old disk helps, because the root did not exist when it was backed up.
Keeping the lists would put a record for every batch on the ledger, and replicas of part of a segment would need their own seals and proofs.

**The fix.** A receipt can check a single batch, and the gateway's catalogue has every receipt. A new job, `rescue`, asks the ledger once a window for the gateway's lost segments, and finds the entries that rest on them.
It reads each file that can still be read, checks it against its batches' hashes and its checksums, and saves it again, as it would after a restore of the ledger.

- The entry keeps its serial, so it outranks no later write and nobody is charged again. An entry that ends within two windows is left alone, because the catalogue could forget it during the save and then take the copy for a new write.
- The overwrite or deletion that hides a version may have been in the batches that are gone. A deletion is then saved before that version is, so that a rebuild cannot list it. Lost tags and settings are saved again too.
- The new sectors are renewed for as long as the old ones were, and then the catalogue prefers the new copy. Nothing is deleted.

`audit` and the pages have a new condition, `stranded`, for a file whose pieces in lost segments have just been read from a node and checked. It does not pass.

**The tests.** The old test had nodes and no gateway, so it could not show a fix that takes this route. `tests/network/stranded.rs` replaces it, on a whole network.
`the_first_batches_of_a_segment_are_repaired_from_a_last_survivor_that_has_no_more` requires three proven replicas, kills the survivor, reads every version, and checks the names and the bill before and after a rebuild.
`a_stranded_file_is_neither_lost_nor_safe_until_its_gateway_returns_and_keeps_its_term` checks the verdicts of `audit` while there is no gateway, and that a renewal is kept.

**The cost.** Verifiers answer one new question, `ledger/losses/1`, which each leading gateway asks once a window. The ledger's state and rules are unchanged.
After each new loss, and at each start while a loss lasts, the gateway reads all the claims in its catalogue, since no index leads from a segment to them. That has not been timed on a large catalogue.
The gateway pays for a whole new copy of each such file, however little of it was in the lost segment. An old version that is saved again can be read by its id for a whole new term.

## What remains

The lab's earlier receipt still names the lost segment, so it reads the file only while the old disk lasts. The gateway gives the new one.

That fix needed the catalogue. Without it, nothing but the old disk said which batches were saved, and one node's word could be an upload that was refused. The next section removes that need.

## Without the catalogue

A batch's certificate is the network's word that it was saved. So a node now fetches it for each batch of a shared segment, and keeps it until the seal. When a rebuild cannot read a segment whole,
it asks every holder for those certificates, checks them, and reads the entries in those batches. The job `rescue` then saves their files again, as above. The segment still counts as unread, since its later batches may have hidden any name.

| option | why, or why not |
|---|---|
| **The node asks the verifiers for the certificate** | It does not depend on the gateway outliving the receipt, and adds nothing to the path of a write. Verifiers sign each batch of a shared segment up to four times in place of once. That has not been measured |
| The gateway sends it to the three nodes | It spares the verifiers. But a gateway that dies just after answering leaves none, and a lost gateway is the case that this is for |
| Repair the first batches between nodes | A replica of part of a segment would need its own seal, proofs and pay |

The test that was expected to fail had nodes and no gateway, and asked for that third option. `the_first_batches_of_a_segment_are_repaired_from_a_last_survivor_without_any_catalogue` now runs on a whole network.
It empties the catalogue, requires new replicas, kills the survivor, empties the catalogue again, and reads every version.

A disk that was copied before a certificate came, which takes about two slots, still needs the lab's receipt for that batch.

## A rescued copy was forgotten

An independent tester rolled a catalogue back to before a rescue, and a file then gave 503 for good in 3 runs of 8. The table of a file's copies was keyed by the sector of each copy's entry, and both entries were in one sector.
The key now covers all of a copy's sectors. The test is `two_copies_are_both_known_although_their_entries_are_in_one_sector`.
