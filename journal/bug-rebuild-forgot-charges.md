# A rebuild without the usage file refunded files that had ended

**Found by** the project's own review. The operators' guide admitted it.

**How it showed.** A gateway lost its catalogue and its usage file. After the rebuild, each lab had back the credit that it had spent on files and renewals whose entries had ended.

**The cause.** A charge is on the network only in its entry, which ends with its term.

**The fix.** Every three quarters of a term, the job `usage_copy` saves the usage file as a file of the gateway's own, which no tenant can name. Each charge that a copy lacks is later than the copy, and so outlasts it. A rebuild takes in the last copy as it would a usage file that was put back late, before it takes a write.

| option | why not, or why |
|---|---|
| The totals in the tenants' file | It is lost and restored with the usage file, which is beside it |
| A new kind of entry for each tenant | It changes the format, and release 0.2 could not rebuild |
| **The usage file as an ordinary file** | Chosen. It needs no new format or arithmetic |

**Tested by** `a_rebuild_without_the_usage_file_keeps_the_charge_for_a_file_that_has_ended`, in `objects`.

**The cost.** The gateway pays for one small file every 18 months on `production`.

**What remains.** Old charges are still forgotten if the copy cannot be read either, or has ended because no gateway ran for a quarter of a term.
