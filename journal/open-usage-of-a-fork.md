# A fork's usage file outlives its catalogue

**Open. Found by** a model, by reading the code.

**How it shows.** After a fork, a gateway is given an empty catalogue, as the guide says. Its labs are still charged for the files that were lost with the fork. By our reading, they are also not charged for what the true ledger saved before the usage file's last write.

**The cause.** A rebuild starts from the totals in the usage file, which does not say what history it counts.

**What a fix needs.** The file would name the verifiers' last blocks, as [the catalogue does](bug-checkpoint-of-a-fork.md), and a rebuild would set it aside if they were contradicted. That changes a stored format and makes a rebuild wait for one more answer, and it has not been tried. The guide now says to put back an earlier usage file.

**The test** `a_rebuild_takes_no_charge_from_the_usage_file_of_a_fork` is expected to fail.
