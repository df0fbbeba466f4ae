# A rebuild dropped the sound files of a sector in `lost_sectors`

*This page describes the code at b08ee0dd, which has since been removed.* [A later page](complete-or-closed.md) has what replaced it.

**Found by** an independent tester, a model.

**How it showed.** One segment was lost, so the operator named its sector. The files in the other segments were renewed, so the setting had to stay. A later rebuild began while the nodes were restarting. Those files then gave 404, and nothing renewed them.

**The cause.** Any failed read in a listed sector counted as a loss, even a refused connection. The search for pieces passed over such a sector in the same way, so a later copy that shared a piece there was dropped too. That left no new doubt, since the sector had been given up before, and the file that the copy had replaced was served.

**The fix.** Before each attempt, a rebuild asks the ledger about the holders of each segment. Reads and searches follow the same answer.

| the segment's holders | if it cannot be read |
|---|---|
| Each has lost it, or is silent and has been evicted or has left | It is given up at once |
| They all answer both the verifiers and the gateway | It is given up once that has lasted as long as a repair waits |
| One is silent, and the sector was given up before | It stays unread, so requests get 503 and its sector is kept |
| One is silent, and the sector is newly named | It is given up after that same wait |

A newly named sector that an earlier run went into service without is given up at once, since that run has waited already. A catalogue that is known to be intact waits for nothing. A copy whose piece is really lost [still leaves no new doubt](open-copy-lost-after-its-sector.md).

The first version took the ledger's word that a node answers. A second model thought, by reading, that a gateway which was cut off from the nodes would then still drop the files. Its script did not show that, since such a gateway reads through the verifiers. The gateway now asks each node itself as a precaution, which has no test of its own.

A wait alone was rejected, since a longer outage would still lose files. Noting which segments the first rebuild gave up would change a stored format.

**The tests** are in `lost_sectors` of the `store` tests, from `a_later_rebuild_keeps_a_listed_sectors_files_while_its_nodes_are_away` on.

**The cost** is availability. If a listed sector's nodes are dead and nobody has evicted them, each later rebuild stays incomplete until somebody does. Listings and even files that were saved since the loss then give 503, where they used to be served. In that model's run, the eviction ended this within 4 s. A loss that the ledger does not know of holds up a rebuild for about two hours on `production`.

**What remains.** A sector counts as newly named unless the usage file or its copy on the network says that it was given up. Neither does if an intact catalogue or release 0.2 gave it up. Its sound segments are then still dropped if its nodes stay away for that whole wait, or until the gateway restarts without them. Nothing tells that from an operator who has just named a sector whose nodes are dead. `a_rebuild_keeps_them_although_nothing_says_that_the_sector_was_given_up_before` is expected to fail.
