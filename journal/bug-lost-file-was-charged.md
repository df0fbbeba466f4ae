# A lab was charged for renewing a file that was lost

**Found by** the project's own review.

**How it showed.** Every replica of a listed file's segment was lost, and the ledger knew it. The gateway went on charging for each renewal.

**The cause.** A renewal asked only whether the file's sectors were still on the ledger.

**The fix.** `keep_files`, through which every renewal goes, prices a file at zero if any of its bytes are in a lost segment and it has no better copy. It is still renewed, since an old holder may return, and is charged for again from the next renewal after that. Leaving it to end was rejected for the same reason.

**Tested by** `a_lost_file_is_not_charged_for_whether_or_not_it_is_held`, in `objects`.

**The cost.** A renewal reads each file's claim once more. The gateway pays for a lost file's sectors until its lab deletes it. The file still counts in the lab's forecast and reserve, and time that was paid for before the loss is not refunded.
