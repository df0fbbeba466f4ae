# A stale gateway changed what a restore gave

**Who found it.** An independent tester, a model, in two forms, after [the first fix](bug-stale-gateway-erased-a-mark.md).

**How it showed.** A read-only gateway served an old copy of its catalogue.

- `get --accept-changes` or `receipts --accept-changes` marked the lab's last receipt as superseded. A restore then gave the earlier version, and exited with 0.
- A plain `get`, `receipts` or `audit` removed the `.deleted` mark of a version that had no receipt in the folder. A restore then had the deleted file.

**The cause.** The first fix had each command ask about one case, a mark beside the lab's last receipt. The function that changes the marks did not know whether the gateway was stale.

**The fix.** `make_current`, through which every command keeps a gateway's receipt, now asks that itself. At a read-only or incomplete gateway it removes no mark of a deletion, and supersedes nothing. It keeps no receipt for a version that is marked, or is below the lab's last.
Nor does it keep one below a deleted version that has no receipt. That third form was found by reading: the receipt would have been the file's highest, with no mark. Every other receipt is still kept, since an emergency may be the last chance to collect it.
`--accept-deletions` marked only the lab's last receipt, which left the same gap. It now also marks the version that the tombstone hides, as `rm` does.

**The tests** are `a_catalogue_that_may_lack_the_last_version_does_not_set_its_receipt_aside`, `a_catalogue_that_may_lack_a_deletion_brings_back_no_version_that_has_no_receipt`, `an_accepted_deletion_marks_the_version_that_it_hid_although_that_has_no_receipt` and `put_at_an_incomplete_gateway_fails_only_if_a_restore_might_not_give_its_file`.

**The cost.** A lab can go back to an earlier version only at a gateway that is up to date. `put` fails for a file that an incomplete gateway numbers below the lab's last version or deletion, since a restore might not give it. At a stale gateway, each folder that gets a new receipt is listed once more. `--accept-deletions` asks for a listing of versions if it records any deletion.

**What remains.** A deletion that an earlier release accepted has no mark for a later version that another tool saved. Nothing in the folder says whether that version came before or after the deletion, so a stale gateway's receipt for it is kept.
