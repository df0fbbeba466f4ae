# Deleting, and the trash

**The problem.** All four verifiers were restarted on a build that placed sectors differently. They replayed their blocks into another ledger, agreed with each other, and nodes erased receipted
data within 15 s. A node deleted as soon as f+1 verifiers called a replica released.

**Why the checks missed it.** Every test of deletion asked whether a correct ledger releases too early, with at most f liars. None made all the verifiers wrong in the same way, which is what a bug or a restored backup does.

| option | why it is not enough, or what it costs |
|---|---|
| A certificate of 2f+1 | All four were wrong together, and would have signed. It does stop f+1 liars and, with a nonce and the epoch, replays and retired committees. |
| A trash period for everything | Every repair and every ended term would hold its room for a week more, and a bug that nobody notices for a week still destroys data. |
| Refuse a ledger whose window has gone backwards | A fork does not go backwards, a restored ledger catches up, and one bogus high window would stop deletion for ever. |
| **The certificate, with the node's own notes on each replica** | A file of a few tens of bytes for each replica, and two more questions to the ledger for each append. |

**The choice.** A correct ledger releases saved segments for only two reasons, and the node can check both. The term is over if the last window that the node ever noted has passed, and its own clock agrees that so many
windows could have passed. The replica is replaced if three other nodes list the same data roots, and none of those is a placeholder. Any other release of saved segments contradicts what the ledger said before, so they stay until their term ends.
Only segments that were never seen saved wait out `trash_windows`. On `production` that is 336 windows, for which three replicas of a segment would have cost 1,008 credits. The fee for a refused segment is 1,000, so filling the trash is no bargain.

The trash is a mark in the notes and not a place on the disk. So reads and proofs need no second path, restoring is the removal of a mark, and nothing can evict it.

The term is noted as soon as the append is saved. Waiting for the next audit would leave up to 30 minutes of receipts on `production` with only the week's protection.

We repeated the restart with a changed rule, on a build whose verifiers did not yet notice that they had diverged. The ledger fell from 13 sectors to 1, and the nodes kept all 300 segments.

## Every path that frees or overwrites sealed bytes

| path | what guards it |
|---|---|
| A released replica, or the tail of a closed sector | The above. It is the only caller of `Store::delete`. |
| An append or repair under an id that a restored ledger has reused | The store never overwrites a place with other roots. New: the node does not commit unless its data roots are those of the terms, since that would have cost it collateral for forgery. |
| Healing | It writes only bytes that have the same sealed root. |
| Two slots for one place, when a disk returns | It freed the older without comparing them. Now it does so only if the roots match. Otherwise both are kept until the ledger releases that place, though only the later can be read while both disks are attached. |
| A failed write | It frees only the slots of that write, which were never committed. |
| A rotten record in the table | The slot is reused. Without the data root in that record the segment cannot be decoded anyway. Left as it is. |

**What is left.** A node that is down from its commit until after the ledger has lost the append keeps it only for the week. A renewal that a node never heard of does not protect the data against a ledger that then forgets it.
The three holders' lists are their own word, though each has also passed the verifiers' challenges.
