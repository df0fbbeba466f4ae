# A rebuilt gateway served overwritten versions

*This page describes the code at b08ee0dd, which has since been removed.* [A later page](complete-or-closed.md) has what replaced it.

**Who found it.** [An earlier independent review](rebuilding-with-gaps.md#after-an-independent-review) objected to it, and an independent review of f3a18aa and an independent check of the promises both showed it.

**How it showed.** A file was overwritten, the three nodes with the new version went down, and the gateway lost its disk. With the default settings it then answered 200 with the old bytes, and listed deleted files.

**The cause.** After a wait, a rebuild went into service without the sectors that it could not read, and marked its answers only with a header. Stock clients do not show that header.

**The fix.** By default the gateway now answers 503 to whatever an unread sector could change: a read by name of a key that has not been written since, every listing, a bucket's existence and settings, an older file's tags, and the parts of an older upload.
Reads by version id or receipt go on, and so do writes. `serve_incomplete_after_s` is now the operator's consent to marked answers, and has no default.

**The test** is `an_unread_sector_makes_no_answer_stale_and_lets_no_file_end`. The tests in `rebuilds`, and the disaster that rebuilds with a dark sector, now give that consent, with the wait that used to be the default.

**The cost** is availability. While one sector stays unread, no tenant can list a bucket or read an older file by name, and tools that list before they upload fail. That lasts until a node of the sector returns, or the operator names it in `lost_sectors` or allows stale answers.
