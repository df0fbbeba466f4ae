# A rollback went unnoticed although the lab had every receipt

**How it showed.** A lab saved A, B and A again, and the gateway answered the third `put` with the first receipt. `put` and `audit` passed, and `get` then overwrote the lab's A with B.

**Cause.** `put` never looked at the lab's own receipts, and those were ranked by the gateway's version numbers alone.

**Fix.** `put` neither skips on nor accepts a version that the lab has had and has since replaced. It does accept a lower number that it has never seen, with a warning, since a restored gateway can give one.
It then marks the higher receipts as superseded, so `get` refuses those versions and `audit` fails on them. `get --accept-changes` of a lower version does the same.

**Test.** `own_receipts::a_rollback_is_noticed_whether_or_not_the_lab_had_the_older_receipt`.

**Cost.** `put` reads the lab's receipts for its destination first. The folder of receipts gains empty `.superseded` files, which older builds ignore.

**What remains.** If the gateway, or any key that may write, saves the replaced bytes as a new version, `get` overwrites the lab's own copy with them, warns, and exits 0. `audit` fails, and the lab's receipt still reads its version.
`own_receipts::replaced_bytes_that_return_as_a_new_version_do_not_overwrite_the_labs_own_copy` shows it, and is expected to fail. The fix that is left to try is to overwrite no file that matches the lab's own receipt without `--accept-changes`.
