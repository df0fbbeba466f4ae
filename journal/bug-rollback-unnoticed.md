# A rollback went unnoticed although the lab had every receipt

**Who found it.** An independent review of f3a18aa found it, and independent attempts to break the fix found the replaced bytes under a new number and the file that became a folder.

**How it showed.** A lab saved A, B and A again, and the gateway answered the third `put` with the first receipt. `put` and `audit` passed, and `get` then overwrote the lab's A with B.

**Cause.** `put` never looked at the lab's own receipts, and those were ranked by the gateway's version numbers alone.

**Fix.** `put` neither skips on nor accepts a version that the lab has had and has since replaced. It does accept a lower number that it has never seen, with a warning, since a restored gateway can give one.
It then marks the higher receipts as superseded, so `get` refuses those versions and `audit` fails on them. `get --accept-changes` of a lower version does the same.

**Test.** `own_receipts::a_rollback_is_noticed_whether_or_not_the_lab_had_the_older_receipt`.

**Cost.** `put` reads the lab's receipts for its destination first. The folder of receipts gains empty `.superseded` files, which older builds ignore.

## Replaced bytes under a new number

**How it showed.** An independent attack on that fix saved the replaced bytes as a new version, as the gateway or any key that may write can. `get` overwrote the lab's own copy with them, warned, and exited 0.

**Cause.** `get` compared the two receipts only after it had renamed the download into place, and only to decide which of them to keep.

**Fix.** Without `--accept-changes`, `get` does not replace a file that has the bytes of the lab's own receipt, whatever the other bytes are. It fails for that file, and fetches the rest.
A download to another path still succeeds with a warning. `get RECEIPT` does the same, unless that receipt is an older one, which is how a lab goes back.
A second attack got round the first form of this by deleting `x` and saving `x/x`, for which the lab had no receipt. So `get` fetches nothing if a name that the lab saved as a file is now a folder, or the reverse.

**Test.** `own_receipts::replaced_bytes_that_return_as_a_new_version_do_not_overwrite_the_labs_own_copy` and `a_file_that_has_become_a_folder_or_the_reverse_overwrites_nothing`, which fail without the fix.
`audit::an_audit_objects_to_a_newer_version_only_if_it_has_other_bytes` asserted the overwrite. It now asserts the refusal, and looks for the warning in a download to another path.

**Cost.** Taking a colleague's overwrite into the same folder needs `--accept-changes`. The local file is read once more when the two receipts differ.
