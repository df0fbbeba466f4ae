# Where f+1 verifiers are not enough

**The problem.** A client believes f+1 equal answers. For a few seconds, f liars and one honest verifier that is cut off can agree on an old one. We read the callers in the client, the command line, the node and the gateway for a permanent step that rested on such an answer.

| caller | an old answer would | now |
|---|---|---|
| `audit`, the waits for a seal, a lab's page, the dashboard's page for a receipt | Call a file safe after a replica had failed, and the lab deletes its own copy | **2f+1** |
| a node's first list of tails after a start | Lack a tail that the node must seal and keep. Later lists must be newer than the last, but the first had nothing to be compared with | **2f+1** |
| a node's deletions, and a rebuild's list of sectors | Lose data | 2f+1 already |
| "this sector has ended", a transaction's outcome, a refused batch | Still be true. A verifier that is behind waits, and does not deny | f+1 |
| a gateway's lease | Be refused by the ledger, which compares leases | f+1 |
| a gateway's bookmark | Move it less far | f+1 |
| a sector's end, for a renewal or a node's note of its term | Cause a needless renewal, or be ignored, since a noted term only grows | f+1 |
| losses, repairs, the roster | Delay work that is asked about again | f+1 |
| whether `put` or a gateway may reuse saved bytes | Reuse a copy that was lost in the last seconds, as a fresh answer would just before the loss is noticed | f+1 |

**Why not 2f+1 everywhere.** Every request would wait for the third verifier, and with one down for the slowest of the rest. Answers that change each slot would also have to match on all three. We did not measure that.

**A wrong first version** asked 2f+1 whatever the news. In a halt, `audit` then said only that the verifiers gave no answer, where the two that were left could have said that the proofs were stale. `freshness::a_halted_ledger_fails_the_audit_until_proofs_resume` caught it. Bad news now takes f+1, and only good news is confirmed.

**The cost.** A client that reaches only f+1 verifiers can no longer pass an audit, and a node that starts in that state seals nothing until it reaches more.

**The test** is `old_answers::two_verifiers_of_four_neither_call_a_file_safe_nor_give_a_node_its_first_list`. It shows that two verifiers are not believed. It does not stage a liar that replays an old answer.

## A lost file passes until it is challenged

`audit` and `status` report the verifiers' last challenge of each replica. A node that answers, and has lost a replica, is found out only when that replica is next drawn. That is once in each window, so two draws can be almost two windows apart.

No report can know of a loss that nobody has looked for. Drawing every replica in every slot would multiply the proofs by the slots in a window, and would still leave a slot.
`audit` could read each file itself, which is what `get` does. That shows one copy at one moment, and costs as much as fetching the archive. We built neither.

So both commands say when the replicas were proved, and that a later loss shows only at the next challenge. The time is the start of the oldest sweep that the answer rests on, and not the last answer of a node, which says nothing about a replica that was not drawn.

`no_replica_counts_as_proven_a_slot_after_all_were_lost` shows the delay, and is expected to fail.
