# A second loss in a listed sector can undo a later copy

*This page describes the code at b08ee0dd, which has since been removed.* [A later page](complete-or-closed.md) has what replaced it.

**Open. Found by** an independent tester, a model, by reading the code.

**How it shows.** A sector is given up. A file in one of its sound segments is later copied over a newer file. That segment is then lost too, and so is the catalogue. The rebuild serves the file that the copy had replaced, with a plain 200. [An outage alone](bug-listed-sector-lost-sound-files.md) no longer does this.

**The cause.** An entry whose piece is found nowhere is taken to be no file. A sector causes doubts only when it is first given up, and only of the files from before then.

**What was tried.** Each such entry put all older files in doubt. A second model found by reading that this was worse than the bug. A large upload that was in flight at a crash leaves the same kind of entry, so an ordinary rebuild would have made every tenant's files give 503. That change was undone.

**What a fix needs.** Only the entry's own key should be doubted. The catalogue would have to keep that key until every gap is read, which changes a stored format.

**The test** `a_later_copy_that_is_lost_with_its_piece_leaves_the_file_that_it_replaced_in_doubt` is expected to fail.
