# A gateway that is put back with its memory gives stale answers

**This bug is open.** A model found it by reading the code, and we reproduced it by putting back a gateway's `data_dir` and its witness together. A file that was saved after the snapshot gave 404.

**The cause.** A gateway takes its catalogue for whole if its witness in `/dev/shm` agrees, and the ledger still has the witness's lease. A snapshot of a running machine with its memory satisfies both, unless the gateway has restarted since.

| considered | why it does not help |
|---|---|
| A better place for the witness | Such a snapshot also resumes the process, which never looks at its witness again |
| Watch for a jump of the clock | No stale answer may rest on a clock |
| Verifiers report the lease's latest receipt with each confirmation | Only 2f+1 are sure to include an honest signer, and reads must go on with f+1. Outside a halt it would work, and it has not been built |

After such a return, stop the gateway before it takes requests, and give it an empty catalogue.

**The test** is `a_gateway_whose_memory_is_put_back_with_its_disk_gives_no_stale_answer`, which is expected to fail.
