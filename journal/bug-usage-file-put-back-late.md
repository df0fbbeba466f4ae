# Putting the usage file back during a rebuild wiped charges

**Found by** an independent tester, a model.

**How it showed.** A rebuild began with no usage file. The operator stopped it, restored that file and started it again. Files that were newer than the backup, and had been read already, were then free.

**The cause.** Restoring replaced each tenant's totals, on the belief that a catalogue which is behind the file has recorded nothing that the file lacks.

**The fix.** In the same transaction, each recorded entry that the file does not count is charged again. Taking the greater of the two totals was rejected, since each has charges that the other lacks.

**Tested by** `a_statement_that_is_put_back_during_a_rebuild_wipes_no_later_charge`, in `catalogue`.

**The cost.** That start reads each entry that is newer than the file once more.
