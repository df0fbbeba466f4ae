# A clock that jumped ahead erased the access log and unfinished uploads

**Found by** an independent tester, a model, who ran a gateway for 15 s with its clock two years ahead.

**The cause.** Both were pruned by age, at once, on the gateway's clock alone. Neither is on the network.

**The fix.** A thing is old only if it is so by this machine's clock and by the verifiers' (`Network::wall_clock`). Taking the earlier of the two means that wrong verifiers cannot delete anything either. A gateway reads their clock every eight slots, counts on from there by its monotonic clock, and warns if the two differ by more than a minute.

We then read every use of the wall clock, in every role:

| what ends | now |
|---|---|
| lines of the access log | both clocks. A new file is dated by the later, so a clock that is behind does not age it |
| unfinished uploads, and stray files in a shared spool | both clocks |
| a lock: its last window, its shortening, a default that is owed | both clocks |
| a bucket with Object Lock | its deletion is refused while the gateway's clock is ahead |
| a node's trash, and batches that lost their place | both clocks. A clock that jumped used to cut the trash period short, though only for what the ledger had released |
| a tenant's expired keys, which are forgotten when it issues another | unchanged. The request's signature is dated by the client's clock, which must agree |
| marks in a folder of receipts | unchanged. Their times are only compared with the command's start |

A verifier deletes by heights alone.

| rejected | why |
|---|---|
| The ledger's windows | They stand still in a halt and run slow under load, and the log's files and the uploads already have dates |
| A gateway with a wrong clock stops | Wrong clocks at the verifiers would then stop every gateway, and its renewals |

**What it cannot do.** Processes on one machine share one clock, so a devnet has no second opinion.
