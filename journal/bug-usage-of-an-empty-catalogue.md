# `tenant list` said that nothing was spent while the catalogue was empty

**Who found it.** An independent tester.

**How it showed.** After the catalogue was emptied, and until a gateway had rebuilt it, `gateway tenant list` showed each tenant with all of its credit and no files. Nobody was charged wrongly.

**The cause.** The command reads the catalogue without a gateway, and took a missing file or row for zero.

**The fix.** If the catalogue is missing, has never been compared with the ledger, or has a gap, the command says that the use is unknown. With `--json`, `spent`, `balance`, `files` and `bytes` are then `null`. It still shows credit and keys.

**The test.** `an_emptied_catalogue_does_not_say_that_a_tenant_has_spent_nothing` in `tests/network/administration.rs` fails without the fix.

**The cost.** Scripts must allow for `null`, also on a new gateway that has never run. An old copy of a catalogue still shows the figures from when it was taken, until a gateway has started on it.
