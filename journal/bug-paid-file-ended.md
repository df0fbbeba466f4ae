# A file ended although its renewal was paid for

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A gateway was frozen for a few windows with a batch in flight. The file was later renewed and charged for, the catalogue was rebuilt, and the file then ended with its first term, with no alert.
The same happened if a gateway with an old disk read a renewal back, and the ledger was then restored from before that renewal.

**The cause.** The ledger forgets a segment's batches once it is sealed. The gateway took that for a reason to save the batch again, so the file was on the network twice. It renewed the second copy, and a rebuild kept whichever it read first.
In both cases the catalogue then said that the file was paid for beyond the end of its sectors, and nothing compared the two.

**The fix** has three parts.

- When the ledger has forgotten a batch, the gateway asks the nodes for the sealed segment's batches, and checks them against the certified root. If the batch is there, it is saved, and its receipt is a sealed one.
  So there is no second copy, which could also have outlived its tombstone.
- If a catalogue is given two copies of one version, it lists the one that lasts longer.
- Whenever a renewal is recorded for a file whose sectors are not known to last that long, in either order, the file is queued, and the job `paid_files` renews its sectors without a charge. The schema's migration queues the files that are in that state already.

**The tests** are `a_batch_that_the_ledger_has_sealed_and_forgotten_is_not_saved_again`, `of_two_copies_of_a_file_the_one_that_lasts_longer_is_listed` and `a_file_that_is_paid_for_beyond_its_end_is_to_be_renewed`.

**The cost.** The catalogue's schema has one more step, so gateways that share a catalogue must stop together for the upgrade.
A write whose batch was forgotten waits for that sector's nodes. It [no longer gives up on them](bug-second-copy-outlived-its-tombstone.md).
