# A fork's usage file outlived its catalogue

**Found by** a model, by reading the code.

**How it showed.** After a fork, a gateway was given an empty catalogue, as the guide says. Its labs were still charged for the files that were lost with the fork. By our reading, they were also not charged for what the true ledger saved before the usage file's last write.

**The cause.** A rebuild starts from the totals in the usage file, which did not say what history it counted.

**The fix.** The file names the verifiers' last blocks, as [the catalogue does](bug-checkpoint-of-a-fork.md). A gateway whose catalogue is behind the file asks whether those blocks are on the log. If f+1 are not, it renames the file, and rebuilds as it does with none.
Verifiers do not answer for a height that they have yet to reach, and a fork may have run for hours. So after 15 s without an answer, blocks that lie beyond a ledger which is still moving count as a fork's too.

| rejected | why |
|---|---|
| Drop the totals, and keep the file's doubts and dates | They are about the fork's sectors and serials. The copy on the network has the true ledger's doubts |
| Wait until the ledger has reached the file's blocks | The gateway would stay closed for as long as the fork had run |
| Write the file whenever the blocks change | An idle gateway would write it once a window for nothing |

**The cost.** A rebuild takes one more round trip, which has not been timed. The true ledger's dates are lost with the file, so a rebuild on a network that is over a term old doubts what it would with no file.

**The test** is `a_rebuild_takes_no_charge_from_a_usage_file_whose_blocks_are_off_the_log`. It edits a real file's totals and blocks, and makes no real fork.

**What remains.** A file is believed if an earlier release wrote it, or if the verifiers have neither the blocks of those heights nor their fingerprints. `a_rebuild_takes_no_charge_from_the_usage_file_of_a_fork`, whose stand-in verifiers have no log, is still expected to fail.
