# A damaged local backup was never mended

**Found by** an independent tester, a model, who zeroed one block of a verifier's local backup. Every renewal failed with no alert. Once the verifier had lost `data_dir`, it exited at every start.

**The cause.** A renewal wrote into the damaged database, and nothing but the backup's height was ever read before the day that it was needed.

**The fix.** A renewal that meets damage sets the file aside and writes a new one. The backup is also read back when it is written, after each start and at intervals, and is replaced if it is not whole.
We rejected writing a new file every time, since SQLite's transaction already keeps the old backup until the new one is whole.

**The tests** are `a_bad_block_in_the_local_backup_does_not_keep_a_verifier_from_starting` and `a_local_backup_that_has_rotted_is_replaced_before_it_is_needed`.

**The cost.** Each local backup is read once more after it is written, and the later checks take up to 1% of one thread's time. A checkpoint waits while one runs.

**After a handover.** A tester, a model, then saw in the code that a damaged backup was not written again if only a handover had called for it. Now it is, which `the_local_backup_of_a_handover_is_written_again_if_it_is_damaged` shows.
