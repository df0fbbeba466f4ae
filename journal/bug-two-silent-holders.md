# After a restore, a write was dropped while two of its holders were only down

*This page describes the code at b1aef5fb, which has since been removed.*

**Who found it.** An independent tester.

**How it showed.** The ledger and the catalogue were lost. Two holders of an acknowledged overwrite were down during the [search of the nodes](bug-restore-and-lost-catalogue.md), and the third had an empty disk.
The gateway called itself complete, and served the older version with a 200, also after the two had returned. The same happened if the third had a disk from just before the batch was checked, which was a regression from [another fix](bug-last-write-lost-with-one-disk.md).

**The cause.** The search waited only if three nodes were silent, so it took the third holder's not listing a batch for proof that there was none. And it took a batch for unchecked if the holders that answered said so, even if that was one node and the other two were silent.

**The fix.** Two silent nodes keep the gap open. A batch that one node calls unchecked is doubtful while two others are silent, so it is taken if the operator names the gap.

**The test** is `two_silent_nodes_may_be_all_who_have_a_batch_if_the_third_has_an_old_or_empty_disk` in the gateway's `archive/salvage.rs`.

**The cost.** After any restore, two nodes that are down keep listings and older names at 503 until one returns or the operator names the gap in `lost_sectors`. That used to take three.

**What is left.** If two holders have lost a write or deny it, and the third is the only silent node, the search still ends without it. To wait for every node would mend that, but then any one dead or lying node would hold up every restore until the operator stepped in, even with a catalogue that lacks nothing. We have not made that change.
`one_silent_node_is_waited_for_since_two_others_may_have_lost_their_disks` shows this, and is expected to fail.
