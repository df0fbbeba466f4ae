# A folder whose stamp was cut short was said to be another's

**Who found it.** An independent check named it as a suspicion, and the test below confirmed it.

**How it showed.** A role whose `STAMP` file was empty or cut short refused to start, and told its operator to check the key and the genesis. The message could name the same role and network twice, as in "belongs to X, not to X".

**The cause.** Every stamp that was not ours, or nearly ours and of the same length, was taken for another's.

**The fix.** If the file is the beginning of our own stamp, the message says that it is damaged, and what to do. The folder is still refused, since what is left may not show whose it is.

**The test** is `a_stamp_that_is_cut_short_is_called_damaged_and_not_another_s` in `daemon`. It fails without the fix.

**The cost.** None.
