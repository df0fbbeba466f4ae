# A restore withdraws verdicts, and gave others under the same names

*This page describes the code at b1aef5fb, which has since been removed.*

**Who found it.** An independent check of the promises as they are written. The guide to restores already called those verdicts void.

**How it showed.** A node was dead for three windows after a backup, which was then restored. Of 24 verdicts 12 were withdrawn. The windows were judged again under the same numbers, and three failures came back as passes. Nothing in the answers told the new verdicts from the old.

**The cause.** A verdict was named by its window and its node, and a restored ledger counts windows on from its backup.

**The fix.** A verdict now names the history in which it was given: 0, or the number of a restore. `verdicts` prints that as `history` unless it is 0. No two restores have the same number, so one history, window and node never have two verdicts.
The verdicts that the backup had are unchanged. Those that were delayed in it belong to the new history, although their windows had closed.

**The test** is `a_verdict_that_is_given_again_after_a_restore_names_its_history`.

**The cost.** The question is now `ledger/verdicts/3`, with one more byte for each verdict. The ledger's head keeps a record of each restore, with the nodes whose verdicts were then delayed.

## What remains

The verdicts since the backup are still withdrawn, with the pay and forfeits that followed from them. A reader who goes by window and node alone still sees a failure become a pass, and a node's pay slips and the dashboard name no history.
`a_verdict_from_after_a_backup_outlasts_a_restore` shows the withdrawal, and is expected to fail.

| what might help | why it does not |
|---|---|
| Keep the verdicts | A restore is for when no verifier has the later ledger. Verdicts carry no certificate, so a copy that somebody kept proves nothing |
| Skip the window numbers that the lost history used | The backup cannot tell how many those were. Terms are counted in windows, so a margin that is sure to be enough would end files that are paid for, before a gateway could renew them. Verdicts that were delayed in the backup would be given twice even so |
| Have the operators state the last window | It rests on the memory of those who have just lost the record. Too low a number fixes nothing, and too high a one ends files |

Take backups often, and restore the latest. A stopped verifier's own checkpoint is at most 256 blocks old.
