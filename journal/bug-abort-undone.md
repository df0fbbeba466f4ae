# An old disk undid an abort

**Who found it.** An independent review of f3a18aa showed it, though the guides already admitted it, and an independent check of the fix found the drain on the gateway's credit.

**How it showed.** A multipart upload was aborted with a 204, and the key was written. The gateway then came back with a copy of its disk from before the abort. The completion succeeded, and replaced the later file.

**The cause.** An abort only removed a row from the catalogue and a folder from the spool. The network knew nothing of it, so catching up could not find it.

**The fix.** An abort is now an entry on the network, like a deletion. It takes its turn as a completion does, so exactly one of the two wins, and recording it ends the upload in whatever catalogue reads it back.

An independent check then found that a tenant with no credit could drain the gateway by beginning and aborting uploads. So aborts are counted, and a tenant cannot begin an upload once its aborted and unfinished ones are eight more than
the empty files that all its credit would have bought. Its aborts then cost the gateway about as much as such files would. A rebuild counts the aborts that are still on the network.

**The tests** are `an_old_disk_does_not_undo_an_abort`, `a_tenant_without_credit_cannot_abort_uploads_without_end` and `either_an_abort_or_a_completion_wins`.

**The cost.** An abort waits for a receipt, and gets a 503 while nothing can be saved. It is at the gateway's expense, as making a bucket is, unless `least_billed_bytes` is set. Entries have one more kind, which earlier releases cannot read: they cannot rebuild a catalogue from a sector that holds one.
