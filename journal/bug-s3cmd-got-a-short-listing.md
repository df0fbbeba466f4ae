# s3cmd got a listing that lacked files, and deleted their last copies

*This page describes the code at b08ee0dd, which has since been removed.* [A later page](complete-or-closed.md) has what replaced it.

**Who found it.** An independent tester, a model.

**How it showed.** With `serve_incomplete_after_s` and an unread sector, `s3cmd sync --delete-removed` deleted the local copy of an unread file, and exited 0.

**The cause.** [The first fix](bug-what-an-unread-sector-costs.md) gave such a listing only to our own command, and took any request with no `User-Agent` for that of release 0.2.0. s3cmd sends none. That fix also left out the lists of versions and of buckets, by which `rclone sync` deletes files too, with `--s3-version-at` or from the root of a remote.

**The fix.** All three kinds of listing get 503 unless the request has the header `x-lanternvault-unread-sectors: allow`, which our command now sends. The command of release 0.2.0 is known by having no name and a signature in its query. None of the stock clients lists in that way.

**The tests** are `s3cmd_and_s5cmd_delete_nothing_while_a_sector_is_unread`, `rclone_gets_no_short_list_of_versions_or_of_buckets` and `a_short_listing_goes_to_whoever_asks_for_it_and_to_the_command_of_release_0_2`.

**The cost.** While a sector is unread, stock clients can read by name but list nothing. A lab's own program that lists, and heeds the header of the answer as the manual of release 0.2.0 said, gets 503 in that state until it sends the header too. Its request is the same as that of a sync, so no gateway can serve the one and spare the other.
