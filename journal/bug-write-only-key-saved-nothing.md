# A write-only key got a 200, and nothing was saved

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A file was saved after a backup of the ledger, and the ledger was restored. The instrument sent the file again with its write-only key and was answered 200, but the network did not have the file.

**The cause.** A write-only key cannot replace a file, so the same bytes from the same key were taken for a retry, for ever, on the catalogue's word alone.

**The fix.** Such an upload is a retry only if the ledger has the file and its nodes give it back. Otherwise it is saved as a new version, on the condition that the lost one is still the newest. If the verifiers cannot be asked, the answer is 503.
The key still cannot replace a file with other bytes, and the check runs only for a file that this very key sent.

**The test** is `a_write_only_key_saves_a_lost_file_again_but_not_one_that_is_kept`.

**The cost.** A repeated upload with a write-only key reads the file back from the nodes. If that fails or is too slow, the file is saved and charged for again.
