# A node did not serve its tails when its first disk came back

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A node was started while its first disk was not mounted, and the disk was mounted afterwards. The node took up its sealed segments, but files that were still masked could not be read until it was restarted.

**The cause.** Pads and masked batches were listed only at the start. The notes on terms were too, and the node then overwrote those on the disk that had come back.

**The fix.** The node lists pads and batches again whenever its disks change. Before it writes its notes, it reads what is there, and keeps the longer of each term.

**The tests.** `a_node_that_started_without_its_first_disk_serves_its_tails_once_that_is_mounted`, and `the_notes_on_a_disk_that_comes_back_are_not_overwritten`.

**The cost.** No batch is written while the folder is being listed.
