# Four open bugs of an unread sector

**Found by** the project's own review. Each has a test in `objects` that is expected to fail.

They have one cause. The only record of what a sector holds is in that sector, so a gateway cannot tell apart two histories that differ only there. A second copy of each entry in another sector would make all four rarer, and [was rejected](rebuilding-with-gaps.md) because both can be dark.

| how it shows | why it is open | test |
|---|---|---|
| A put into a bucket whose deletion is unread gets 200, and the bucket lives on while it has a file | Any older bucket may have been emptied and deleted in that sector. So the only exact fix refuses every upload of every lab until it makes its buckets again, and the guide promises that uploads go on. Refusing only for buckets that show no file would miss `rb --force`, and stop uploads to new buckets. Neither has been built. The file itself is saved | `a_bucket_whose_deletion_is_unread_takes_no_file` |
| Every older name gives 503 | The sector may hold a deletion of any name from before it closed. Names from after that could be served, but the ledger does not say when a sector closed | `a_file_is_read_by_name_although_a_sector_of_other_names_is_unread` |
| With `serve_incomplete_after_s`, a listing lacks files, so `sync --delete` can delete a lab's own copies | That listing is what the operator has asked for, and a request does not say that it comes from `sync --delete`. By default the listing is refused | `a_listing_is_whole_or_refused_although_stale_answers_are_allowed` |
| After a crash with a copy in flight, a start [searches for its source](bug-restart-after-a-copy.md). If that cannot be read, the whole catalogue is incomplete | The write's row does not say where its source is, and a gap covers segments, and not keys. A fix needs both, and has not been tried | `a_copy_that_was_in_flight_at_a_crash_puts_only_its_own_key_in_doubt` |
