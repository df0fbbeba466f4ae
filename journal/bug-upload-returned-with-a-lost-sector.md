# An aborted upload was listed again once a sector was given up

*This page describes the code at b08ee0dd, which has since been removed.* [A later page](complete-or-closed.md) has what replaced it.

**Found by** a model, by reading the code.

**How it showed.** A catalogue was put back from before an abort, and the sector with that abort was named in `lost_sectors`. The upload was then listed, so a client could resume it. An old catalogue alone did no harm, since it reads the abort back.

**The cause.** A listing left out the uploads that an unread sector may have ended, and a sector that is given up no longer counts as unread.

**The fix.** It also leaves out those from before a sector that was given up.

**The test** is `an_old_catalogue_offers_no_aborted_upload_whether_or_not_the_abort_is_given_up`.

**The cost.** Uploads that really are unfinished go unlisted too, until they expire after a week.

**What it does not cover.** A client that still has the id of such an upload can use it, even if it was over. The only record of its end is lost, and refusing every older id would discard the acknowledged parts of the others. `nor_does_it_complete_one_for_a_client_that_still_has_its_id` completes an aborted upload in that way, and is expected to fail.
