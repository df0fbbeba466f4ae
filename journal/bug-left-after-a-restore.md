# After a restore, the holders of later files could leave before they were searched

*This page describes the code at b1aef5fb, which has since been removed.*

**Who found it.** An independent tester found it in 463e931.

**How it showed.** A file was overwritten after a backup, and the ledger and the catalogue were then lost. After the restore, the three nodes that held the new version gave notice, and `status` dropped them 13 s later.
A gateway that then started served the overwritten version with a 200, and gave 404 for the acknowledged one, although all three nodes were running. Operators who switch a node off when `status` drops it, as `node leave` tells them that they may, destroyed the only copies.

**The cause.** The restored ledger knew of no replica on those nodes, so it let them go at the end of the window. A node that has left is erased from every copy of the directory, so [the search of the nodes](bug-later-nodes-not-searched.md) neither asked them nor counted them as silent.

**The fix.** No node ceases to be a member until `trash_windows` after a restore. One that gives notice, or is evicted, still hands over its replicas and gets its collateral back as before. But `status` lists it as leaving, and a gateway searches it, or counts it as silent if it is off.

**The test** is `restore::nodes_that_give_notice_after_a_restore_are_paid_off_but_stay_to_be_searched`, among the ledger's rules.

**The cost.** It is a change to version 9 of the ledger's rules. For 7 days after a restore on `production`, a node that leaves is asked to keep running without pay, and nothing holds it to that.

## What remains

A gateway that first searches more than `trash_windows` after the restore does not ask the nodes that have left by then. If they held all three copies of a write and its catalogue lacks that write, it serves the version before.
`restore::the_holders_of_a_forgotten_sector_can_be_found_however_late_its_gateway_returns` shows the ledger's part in that, and is expected to fail.

The ledger cannot wait for the gateways, because it does not know which keys saved something in the history that it lost. To count every node that has left since a restore as silent would stop each gateway that is set up later, for good, until its operator gave up files that never existed.
