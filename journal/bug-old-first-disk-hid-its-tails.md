# An old `data_dir` in `extra_disks` did not give back its tails

**Who found it.** An independent tester, a model, by reading. The test below then showed it on real processes.

**How it showed.** A node's first disk was replaced, and the old one was attached as a further disk. It had the last copy of a file that was still masked, and that file could not be read.

**The cause.** The node looked for masked batches, their certificates and its notes of terms only in `data_dir`.

**The fix.** When a further disk is attached, the node copies each batch that is not sound on the first disk, and merges the terms. A missing pad is sealed again, as after any loss of one.
Reading the batches where they lie was rejected: the old disk may be unplugged again, and the batch store deletes the second of two equal files.

**The test.** `a_last_holder_serves_the_tail_on_its_old_first_disk_once_that_is_attached`.

**The cost.** Nothing is deleted from the old folder's tails, so while it stays attached, each start copies them again, and the usual rules then delete the copies. Its quarantine is not searched.
