# A gateway that was put back with its memory gave stale answers

**Found by** a model, by reading the code. We reproduced it by putting back a gateway's `data_dir` and its witness together. A file that was saved after the snapshot gave 404.

**The cause.** A gateway takes its catalogue for whole if its witness in `/dev/shm` agrees, and the ledger still has the witness's lease. A snapshot of a running machine with its memory satisfies both, unless the gateway has restarted since.

**The fix.** Only something outside the machine can tell, so the verifiers now witness the gateway. With each confirmation of its lease, a run shows them a signed stamp whose count rises, with `verifier/stamp/1`. Each replies with the highest that it has of that run.
A gateway that is given a stamp which it does not remember making answers nothing, dismisses its witness, and starts again. It makes the same check before it moves its bookmark, and a start checks its witness's last count. A liar cannot forge a stamp.

| rejected | why |
|---|---|
| A better place for the witness | Such a snapshot also resumes the process, which never looks at its witness again |
| Watch for a jump of the clock | No stale answer may rest on a clock |
| Verifiers report the lease's latest receipt | A gateway cannot tell its own future's receipts from those of the others on its catalogue |

**The tests** are `a_gateway_whose_memory_is_put_back_with_its_disk_gives_no_stale_answer` and `a_gateway_that_has_been_further_than_it_remembers_catches_up_before_it_answers`. No real machine was put back: the second test makes the later stamp itself.

**The cost.** Each confirmation takes one signature, and one more call to each verifier beside the first. A verifier keeps up to 64 stamps for each caller.

**Verifiers that restart.** They first kept stamps only in memory, so after a restart each echoed whatever it was shown, and the return went unnoticed. Each now overwrites a record in `secrets_dir/stamps` before it replies, and syncs that file twice a second. `a_gateway_that_is_put_back_notices_although_every_verifier_has_restarted` kills all four.

| rejected | why |
|---|---|
| A verifier says that it never held the run, and the gateway catches up before it counts that reply | Catching up needs the ledger. Every restart of all verifiers would stop reads, and in a halt they would not resume |
| Syncing each stamp before the reply | Every read would wait for the verifiers' disks |

**What remains.** Reads must go on with f+1 verifiers, so only the first f+1 replies count. The return goes unnoticed if each of those lies, or holds no stamp from after the snapshot. That is so if it heard nothing from the gateway since, if its disk would not take the record, if it lost power within half a second of the snapshot, or if it runs 0.2.1 and has restarted.
Only reads that wait for 2f+1 would help against liars. So after such a return it is still safest to stop the gateway before it takes requests, and give it an empty catalogue.
