# A deleted file could come back from a second copy

**Who found it.** An independent review of f3a18aa found it by reading.

**How it showed.** Reading found it, and a test confirms it. A file was on the network twice, and the catalogue knew of one copy. When that copy ended, the catalogue forgot the file, and no longer kept a tombstone for it. The other copy's sector had been renewed, so the next rebuild listed the file again.
The second copy was never charged for, since charges go by serial, and it could [no longer lose the file](bug-paid-file-ended.md).

**The cause.** There were two.

- If the ledger had sealed and forgotten a batch, and its three nodes stayed silent until a repair was due, the gateway saved the batch again.
- A catalogue that read both copies kept only the one that lasted longer. Anyone may renew the other.

**The fix.** The write now waits for those nodes for as long as the ledger has the sector, so it makes no second copy. And the catalogue keeps every copy that it reads, in the table `copies`. When the one in use ends, the version moves to another that the ledger still has. So it stays listed, or stays hidden, for as long as a rebuild would find it.

**The tests** are `a_forgotten_batch_is_not_saved_again_however_long_its_nodes_are_silent` and `endings::a_file_that_was_saved_twice_stays_deleted_though_its_other_copy_is_renewed`.

**The cost.** If all three nodes are gone for good, the writes in that batch get no answer until the gateway is restarted. The sector is then a gap like any other that cannot be read. The catalogue's schema has one more step.

## A copy that an earlier build made

A catalogue learns of a second copy that an earlier build made only when it is rebuilt, and not at all if the repeated batch had pieces but no entry. Until then the bug above can still happen to that file.
The test is `endings::so_does_one_whose_other_copy_an_earlier_build_did_not_note`, which is expected to fail.

The earlier build kept no trace of the copy, so only reading every sector again can find it. Doing that at each upgrade would stop service for as long as a rebuild takes, and one unreadable sector would then make every older name give 503. So we leave it to the operator.

## A write that gets no answer

The cost above is an open bug. It takes a gateway that is out of touch with the verifiers from a batch's append until that is sealed and forgotten, and then the loss of all three nodes. The gateway now warns of it once in each window, and names the sector.
The test is `a_write_is_answered_although_the_nodes_of_its_forgotten_batch_never_return`, which is expected to fail. We considered three fixes and made none.

- Saving the batch again, even after the ledger has recorded the segment as lost, brings back the bug above. A loss is undone as soon as a holder returns, and the catalogue cannot note a copy for which it has no receipt.
- Refusing the write would be a wrong answer if it was saved.
- Failing it and opening a gap is what a restart does. It would make every older name give 503 for the sake of one batch, so we leave that choice to the operator.

### The fix

All three options assumed that only the nodes can list a forgotten segment's batches. But the gateway is a sector's only writer, and has one append undecided at a time, so it knows every other batch in the sector. It now keeps their hashes while the sector is open, computes the sector's data root with and without the batch, and compares both with the sealed certificate. The same hashes give the receipt's paths. No node is asked, so the search of the nodes went, and its test was merged with the one above, which now passes.
