# An overwritten file came back when a sector was given up

**Found by** an independent tester, a model.

**How it showed.** A catalogue was restored from a backup, and `lost_sectors` named a sector that the backup had already passed. A later copy, which shared a piece in that sector, had replaced a file. That file's old bytes were served with a plain 200.

**The cause.** An entry whose piece is found nowhere is taken to be no file, and a search passes over the lost sectors. Doubts followed only if the lost sector was itself still to be read.

**The fix.** A recovery now says which lost sectors may have held the piece of an entry that it dropped. Each of those counts as given up, so older files are in doubt.

**The test** is `a_backup_doubts_a_file_that_was_replaced_by_a_copy_whose_piece_is_given_up`.

**The cost.** An entry whose piece was never saved can look the same. It then causes needless doubts, once for each lost sector.
