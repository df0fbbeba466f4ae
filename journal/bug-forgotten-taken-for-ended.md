# A sector that a restored ledger had forgotten was taken for one that had ended

**Who found it.** An independent tester, who restored the same backup twice within one window.

**How it showed.** Four of six files from after the backup answered 404 for good, although the catalogue and all nodes were sound. And after any restore, each key that had been overwritten since the backup got a delete marker that nobody had made.

**The cause.** The ledger gives the same answer for a sector that has ended and for one that a restore has made it forget. The check that follows a restore told them apart, but three other jobs did not, and they run at the same time.

| job | what it did with a forgotten file |
|---|---|
| renewing files | It removed the file from the catalogue, so nothing saved it again. A file that has been saved again is waiting to be renewed, which is why a second restore showed this |
| keeping old versions hidden | It saved a delete marker under the file, as it does for an overwrite that is about to end |
| reviewing terms | It would have removed the file, if the catalogue had an early end for it |

**The fix.** All three now ask `fate_of`, which has a third answer. A version is *forgotten* if the ledger lacks one of its sectors, its certificates have not run out, and the catalogue has it as lost or has yet to check it against the ledger's present history.
A forgotten file stays listed, is not charged for a renewal, and gets no marker. Each job looks at it again in the next window. Once it has been saved again, it is renewed as far as it is paid for.

**The tests** are `a_forgotten_file_that_is_to_be_renewed_is_not_taken_for_one_that_has_ended` and `a_forgotten_overwrite_gets_no_delete_marker`.

**The cost.** A gateway asks the ledger one more question, the time, for each sector that it finds missing. A request to renew a bucket gets 503 while a file that is due has yet to be saved again.
A forgotten file that no node can give back still ends with its certificates.
