# `rm -r` succeeded, and files then appeared in the folder

**Who found it.** An independent check named it as a suspicion, and the test below confirmed it.

**How it showed.** A `put` of a folder was interrupted, and `rm -r` of that folder exited 0. The uploads that the gateway had already taken landed afterwards, and were then listed and renewed.

**The cause.** A save goes on if its client hangs up, and `rm` deleted only what was listed. No listing shows a write in flight.

**The fix.** `rm` sends the header `x-lanternvault-await-writes` with its listing. The gateway then first waits for the writes under that prefix that were in flight, at any gateway, when the request arrived. After 20 s it answers `SlowDown`, and `rm` asks again.
Writes that begin later are not waited for, and are not deleted.

**The test** is `folders::rm_of_a_folder_deletes_the_files_of_uploads_that_were_abandoned_before_it_began`. It fails without the fix.

**The cost.** Each page of such a listing takes one more query, and five a second while it waits. If others keep beginning writes under that prefix which take over 20 s, `rm` fails after 15 minutes. An earlier gateway ignores the header, so upgrade it too.

**That fix let a revoked key list.** An independent tester saw that the key was checked before the wait and not after it. It is now checked again, and so is the catalogue's completeness.
The test is `folders::a_key_that_is_revoked_while_its_listing_waits_for_writes_gets_no_listing`.

**It also made `rm -r run-1` wait for writes under `run-17`.** An independent check saw that the prefix had no slash. It now has one, and `folders::rm_of_a_folder_does_not_wait_for_writes_to_one_whose_name_begins_alike` fails without it.
`rm` of a single file still waits for the writes to every name that begins with that file's, which only delays it.

## A listing that may lack files

If the operator allows answers from [an incomplete catalogue](complete-or-closed.md), a listing can leave files out. `rm -r` and `get` of a folder only warned of that, and exited 0.
They now deal with all that is listed, and then fail. `get` of a single file still only warns. The two tests `rebuilds::a_dark_sector_hides_no_other_file_and_is_merged_into_sqlite` and `…_into_postgres` check this, and the first was seen to fail without it.
