# `tenant list` said that nothing was spent while the catalogue was empty

**Who found it.** An independent tester.

**How it showed.** After the catalogue was emptied, and until a gateway had rebuilt it, `gateway tenant list` showed each tenant with all of its credit and no files. Nobody was charged wrongly.

**The cause.** The command reads the catalogue without a gateway, and took a missing file or row for zero.

**The fix.** If the catalogue is missing, has never been compared with the ledger, or has a gap, the command says that the use is unknown. With `--json`, `spent`, `balance`, `files` and `bytes` are then `null`. It still shows credit and keys.

**The test.** `an_emptied_catalogue_does_not_say_that_a_tenant_has_spent_nothing` in `tests/network/administration.rs` fails without the fix.

**The cost.** Scripts must allow for `null`, also on a new gateway that has never run.

## An old catalogue

**Who found it.** An independent check, by reading.

**How it showed.** On a catalogue that was put back from a copy, or on that of a standby, the command gave the figures of an earlier time as if they were current. It did so until a gateway had caught up on that catalogue, which a standby does not do while it waits.

**The cause.** Nothing in a catalogue shows that it is old. A copy has no gaps, and may even have the latest lease.

**The fix.** The command asks for the evidence that a gateway needs before it answers. It must see the heartbeat of a gateway that has caught up on this catalogue, and 2f+1 verifiers must then say that the catalogue has the key's lease.
Otherwise it says that the use is unknown, and gives what the catalogue has as "last recorded here". With `--json` the four figures are `null`, and `last_recorded` has the catalogue's `spent`, `files` and `bytes`.
Credit and keys come from the tenants' file and not from the catalogue, so they are shown as before.

**The test.** `an_old_catalogue_does_not_pass_its_figures_off_as_current`, in the same file, fails without the fix.

**The cost.** The command needs the gateway's key and a connection to the verifiers. It waits half a second for a heartbeat, 5 s if the gateway is stopped, and 15 s if the verifiers are out of reach.
While the gateway is stopped or read-only, it gives only the last recorded figures, even if they are right.
