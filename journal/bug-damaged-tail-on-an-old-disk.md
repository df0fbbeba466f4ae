# A last copy with a damaged header was passed over on an old disk

**Who found it.** An independent tester, a model.

**How it showed.** A masked batch's last copy had two bad bytes in its header. A node rescued it from `data_dir`, but not from the same folder in `extra_disks`, and the ledger recorded it as lost.

**The cause.** Copying in an old disk's batches skipped any file with no legible header, and that disk's quarantine.

**The fix.** Both are copied into the node's own quarantine, where the usual search by the batch's hash finds them.

**The test.** `a_batch_with_no_header_comes_back_from_an_old_first_disk_too`.

**The cost.** An old disk's torn files take room on the first disk too.
