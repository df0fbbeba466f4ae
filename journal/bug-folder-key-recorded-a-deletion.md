# A key for a folder recorded a live file as deleted

**Who found it.** An independent tester, a model.

**How it showed.** A lab had the file `run-17` beside the folder `run-17/`. The guide's nightly `receipts --accept-deletions`, with a key for the folder, recorded the file as deleted, and a restore then left it out.

**The cause.** A listing that is denied falls back to the folder alone. Its callers still took it to cover the file.

**The fix.** `Place::survey` also returns the place that it listed. `receipts` skips a file outside that, with a warning. `audit` checks it by the lab's own receipt, since a gateway could otherwise hide a file by denying a listing. `get` and `renew` record nothing, and still fail for such a file, unless the name ends with `/`.

**The test** is `a_key_for_a_folder_does_not_take_the_file_of_that_name_for_deleted`.

**The cost.** None. A mark that was made wrongly stays until `receipts`, `put` or `get` sees the file with a key that reaches it.
