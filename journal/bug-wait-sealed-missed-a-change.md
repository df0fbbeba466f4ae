# `put --wait-sealed` missed three more kinds of change

**Who found it.** An independent check found the first. We found the others while reading [the earlier fix](bug-wait-sealed-missed-an-edit.md).

**How it showed.** In each case the command exited 0, which tells a lab that it may delete its own folder.

| while it waited | the cause | the fix |
|---|---|---|
| A program edited a file through a memory mapping | The file was read again only if its size, inode or time of change differed. A write to a mapped page that is dirty already changes none of those | The last pass reads every file. It syncs the file first, so that a later write through the mapping does change that time |
| A file was added to the folder | The folder was walked only once | It is walked again at the very end, and any new file fails the command, apart from its own receipts |
| A name was deleted, and the gateway came back read-only on an older catalogue | The last pass ignored the mark that such answers may be out of date | It fails if the gateway is read-only, or if its catalogue is incomplete |

An independent tester then found that any file under the receipts' folder was excused, so `--receipts .` turned the second check off. Only the names that `put` itself writes there are excused now, and that case's test uses `--receipts .`.
Another tester found that the ending alone was enough, as in `order.receipt`. The name must now have a version id too, which `wait_sealed_does_not_excuse_an_added_file_for_ending_like_a_receipt` checks.

At first, a catalogue that was already incomplete when the command began was excused. Reading showed that a second rebuild could then lose a deletion unnoticed, since the gateway does not say which sectors are unread.
Any incomplete catalogue now fails the command, which `wait_sealed_does_not_believe_a_catalogue_that_was_incomplete_from_the_start` checks. The files are still saved and sealed, but the command cannot succeed until the catalogue is whole.

Since the last pass's reading can take long, the proofs and the names are checked once more after it.

**The tests** are in `own_copies`, and each fails without its fix: `wait_sealed_fails_if_a_file_is_edited_through_a_mapping_while_it_waits`, `wait_sealed_fails_if_a_file_is_added_to_the_folder_while_it_waits`
and `wait_sealed_does_not_believe_an_old_catalogue_that_a_deleted_file_is_still_there`. `wait_sealed_does_not_believe_an_incomplete_catalogue_that_a_deleted_file_is_still_there` does the same for a rebuild that cannot read the deletion.
These tests hold the command back by delaying its request for another file's sealed receipt. On a slow machine that file could be sealed before its first receipt was fetched, and the command could then end before the test had made its change. They now delay both requests.

**The cost.** One more read of every file, one sync and one more request for each, and a second walk. The command fails for a folder that a program keeps adding to.

**Its limit.** No command can vouch for a file that a program still has open for writing. On tmpfs, a write through a mapping goes unseen from the moment that the last pass has read that file, a little before the command ends.
