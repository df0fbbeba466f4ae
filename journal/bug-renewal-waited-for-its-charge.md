# Sound, funded files ended because their charge could not be recorded

**Who found it.** An independent review of f3a18aa found both cases, and a later independent check found that deletions and settings ended too.

**How it showed.** After a rebuild that could not read one sector, no file of any tenant was renewed, and each ended with its grace period. On a network with no room, only the first 1,024 files of a bucket were renewed.

**The cause.** One loop renewed sectors and charged for them. It began no renewal while the catalogue had a gap, since the gap may hold the same charge, and it stopped at the first entry that it could not save.

**The fix.** Keeping sectors is now done by jobs that save nothing and charge nobody, so they need neither room nor a complete catalogue, and a charge that hangs does not hold them up.

- `overdue_files` renews the sectors of files that are within an eighth of a term of their end, as far as their tenant's balance would pay for them. The usual job charges once it can. It still waits for a complete catalogue, so it never repeats a charge that is unread.
- `unread_files` lets no sector of the gateway end while there is a gap. The files in the gap are unknown, and their pieces may be anywhere. A gap can also no longer close by ending, which would have lost its tombstones.
- `overdue_entries` renews the sector of a deletion, a bucket's entry or a change of tags that should have been saved again by now. An independent check found that on a full network these ended while what they hid was renewed, so that a rebuild showed a deleted file and opened a closed bucket.
  For that, the catalogue now keeps the place of the copy of each that lasts longest.
- A rebuild never waits longer than the time before a repair until it starts these jobs, however high `serve_incomplete_after_s` is.

**The tests** are `an_unread_sector_makes_no_answer_stale_and_lets_no_file_end` and `files_and_deletions_are_kept_while_nothing_can_be_saved_and_files_are_charged_for_later`, in `tests/network/keeping.rs`.

**The cost** falls on the gateway. During a gap it pays for sectors that hold only deleted files, and asks the ledger about each of its sectors 32 times a term. If a charge is held up for longer than the grace period, the excess is never charged.

The job that keeps those entries' sectors waits three slots before it renews any, since an entry may be being saved again just then. That only saves credit, and [no answer depends on it](bug-test-assumed-an-end.md).
