# Read-only mode served a deleted file that its catalogue doubted

**Found by** an independent tester, a model.

**How it showed.** A rebuild rightly gave 503 for a file whose deletion had ended. After a restart with `read_only = true` it gave 200.

**The cause.** A read skips the look for a doubt if the file is young. A read-only gateway does not know the ledger's window, and took it for 0, so every file seemed young.

**The fix.** With no known window, every file is looked up.

**Tested by** `so_does_one_that_is_waiting_when_it_ends_and_then_a_read_only_gateway`, in `objects`.

**The cost.** Two more small queries for each read by name in read-only mode.
