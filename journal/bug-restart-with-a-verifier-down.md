# A site that restarted with a verifier down served nothing for 315 slots

**How it showed.** In a stress test, one verifier stayed down while the gateways were killed and restarted. There were no reads or writes for 320 s.

**The cause.** A successor [must outwait its predecessor's leeway](bug-liar-confirms-a-lost-lease.md), unless every verifier has its new lease. It cannot know that the predecessor is dead, since a disk after a reboot looks like a copy whose original still runs.

| option | flaw |
|---|---|
| know the predecessor by host name, machine id or inode | A cloned machine has them all |
| a shorter leeway | Reads would outlast a halt by under 30 s |
| give up all leeway while a verifier is down | That is just when a halt is likely |
| record on the ledger which verifiers count | It would also help a successor with an empty disk, but changes the ledger's state and a call |
| **record that in the catalogue** | chosen |

**Writes.** When a verifier has not been current for 4 s while 2f+1 are, the gateways note that they will not use this grant of leeway on its word. They still need f+1 others, so one more verifier may fail before reads stop.
The set only grows during a grant, so an old copy of the catalogue shows part of it, and waits for more verifiers than it must. A successor uses the set only if it follows its own catalogue's lease, which the ledger checks.

**Reads.** Only a write can make a predecessor's answers stale, so a successor that has read everything back serves reads while it waits.
There is one exception. An entry that it read back may be unknown to the predecessor, so a client could see the new version and then the old. Those keys stay in doubt until the wait is over.

**What remains.** If the verifier fails within about 5 s of the site, writes still wait until it returns, or for 315 slots. A lost catalogue was [dealt with later](bug-lost-catalogue-and-a-dead-verifier.md). The first run cannot be told from [one in which a write would make answers stale](bug-long-halt-stops-reads.md).

**A wrong guess.** At first the 2f+1 had to answer only at the start of the 4 s. When all verifiers were killed in turn, the first was then no longer heeded, and an existing test of reads in a halt failed.

**The tests** are `storesim --outage`, which allows 15 s for reads and 30 s for writes, `a_copy_need_not_wait_for_a_verifier_that_its_original_no_longer_heeds` and `a_site_that_crashed_with_a_verifier_serves_reads_while_its_writes_wait_for_that`.
The simulation held in 100 seeds. It found a stale answer in 1 of 12 when a gateway went on heeding the verifier, and in 2 of 40 when keys that were read back were not kept in doubt.
On real processes, reads and writes [return in about 4 s](bug-closed-connection-restarts-gateway.md).
