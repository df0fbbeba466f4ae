# The catalogue kept every certificate for ever

**Who found it.** An independent review of f3a18aa suspected it, and we confirmed it.

**How it showed.** It was found by reading. The table `certificates` gained a row for each batch, and lost none when a term ended, so the catalogue grew without bound under a steady load.

**The fix.** After the versions whose terms are over have been forgotten, the job `terms` looks at the next 4,096 sectors that have certificates. It asks the ledger about those whose certified end has passed, and deletes the certificates of any that has ended. Its place is kept in the catalogue.

**The test** is `a_file_is_gone_when_any_of_its_sectors_is`, which now waits for an ended sector's certificates to go.

**The cost** is up to 4,096 seeks and as many questions to the ledger in each window. At full size a round of all sectors takes about six months, by arithmetic, so a certificate can outlast its sector by that long.
