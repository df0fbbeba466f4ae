# Four bugs of an unread sector

*This page describes the code at b08ee0dd, which has since been removed.* [A later page](complete-or-closed.md) has what replaced it.

**Found by** the project's own review. Their tests are in `objects`.

They have one cause. The only record of what a sector holds is in that sector, so a gateway cannot tell apart two histories that differ only there. A second copy of each entry in another sector would make all four rarer, and [was rejected](rebuilding-with-gaps.md) because both can be dark.

## A put brought a deleted bucket back

A put into a bucket whose deletion was unread got 200. Any older bucket may have been emptied and deleted in that sector, and refusing them all would stop every lab's uploads. Refusing only buckets that show no file would miss `rb --force`.

**The fix.** Buckets are seldom deleted, so each deletion now gets a second record, in `deleted-buckets-KEY` beside the tenants' file. While that deletion may be unread, a put gets 503 until the bucket is made again.
The test is `a_bucket_whose_deletion_is_unread_takes_no_file`.

**The cost.** Deleting a bucket syncs one more file, of at most 64 KiB a tenant, and is refused if it cannot. While a sector is unread, each put reads that file. Two of a tenant's buckets share a record with a chance of 1 in 8,192, and then both may be refused.

## `sync --delete` deleted a lab's own copies

With `serve_incomplete_after_s`, a listing lacked the unread files, and stock clients do not show the header that says so. A request does not say that it comes from `sync --delete`.
Ending the listing with a page that fails would not help a client that deletes as the pages arrive.

**The fix.** `ListObjects` gets 503 while a sector is unread, unless it comes from our own command, which heeds the header. The test is `a_listing_is_whole_or_refused_although_stale_answers_are_allowed`.

**The cost.** Stock clients can no longer list or mount a bucket in that state. They can still read by name, and `lanternvault ls` and `get` work as before. That fix [missed s3cmd, and two other listings](bug-s3cmd-got-a-short-listing.md).

## Every older name gave 503

**The fix, in part.** The ledger does not say when a sector closed, but its end gives a bound: on `production`, a week after it opened. A later sector that has not been renewed gives one too.
Serials now keep step with the ledger's ticks, so whatever was written after that bound outranks all that the sector holds. It is served by name, and is not doubted if the sector is then given up.
The test is `a_file_from_after_an_unread_sector_had_to_close_is_not_doubted`.

**The cost.** One more transaction a window. Earlier releases raised their serials only at a start, so their files count as written then.

## What stays open

Each of these has a test that is expected to fail.

| how it shows | why it is open | test |
|---|---|---|
| A put still brings a bucket back if the gateway lacks the second record | A standby has a folder of its own, and release 0.2 wrote none | `nor_does_it_at_a_gateway_with_a_tenants_folder_of_its_own` |
| Names from before the sector closed give 503 | The sector may hold a deletion of any of them | `a_file_is_read_by_name_although_a_sector_of_other_names_is_unread` |
| After a crash with a copy in flight, a start [searches for its source](bug-restart-after-a-copy.md). If that cannot be read, the whole catalogue is incomplete | The write's row does not say where its source is, and a gap covers segments, and not keys. A fix needs both, and has not been tried | `a_copy_that_was_in_flight_at_a_crash_puts_only_its_own_key_in_doubt` |
