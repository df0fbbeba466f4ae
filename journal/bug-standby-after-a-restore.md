# After a restore, a gateway that had been replaced served old versions, and could lose its successor's writes

**Who found it.** An independent tester found it in 6f06f79.

**How it showed.** Gateway A held its key's lease when the ledger was backed up, and was then stopped. Gateway B, with the same key and a catalogue of its own, acknowledged an overwrite, a deletion and a new file.
The ledger was restored, and A was started. For about two seconds A served the old version and the deleted file, and gave 404 for the new one. If the three nodes with B's writes were down when A started, it did so for good, even after a rebuild.
A gateway that was frozen from before B's start until after the restore also went on serving the old version.

**The cause.** A gateway's [witness](../crates/catalogue/src/witness.rs) shows only that its catalogue is as it left it. That no other catalogue has had the key since follows from the ledger's still naming its lease, and the restore had brought that lease back.
So A answered at once. The witness also excused it from waiting for silent nodes when it [searched for forgotten writes](bug-restore-and-lost-catalogue.md). It then noted in the usage file that all was recovered, so no later rebuild searched again.

**The fix.** Nothing on a restored ledger can show who had a key last, so no catalogue is believed.

- A restore gives every lease an id that nobody holds. A stopped gateway therefore starts as it would after a reboot, and one that was left running is deposed and starts afresh. Leeway stays, so the next holder still waits it out.
- Every catalogue waits for silent nodes. The column `was_current` is no longer used.
- A running gateway whose job `restore` is the first to notice the new history opens the gap for it. It used to note the history without one, so that its next run did not search.

**The tests.** `leases::a_restore_gives_no_lease_back_to_the_holder_in_the_backup` is among the ledger's rules. These are in `tests/network/restores.rs`:

- `a_stopped_gateway_whose_lease_is_in_the_backup_serves_what_its_successor_saved`
- `so_does_a_gateway_that_slept_through_its_successor_and_the_restore`
- `even_a_catalogue_that_is_as_it_was_left_waits_for_silent_nodes_after_a_restore`. It replaces `a_catalogue_that_is_as_it_was_left_waits_for_no_node_after_a_restore`, which demanded the unsafe answer, and has the same setting.

**The cost** is in availability after a restore. A lone gateway that kept its catalogue now pays what gateways with a shared catalogue already did.

- It answers nothing until it has taken the lease and waited: 3 s if all verifiers answer, and up to 315 slots (10.5 minutes on `production`) while one is out of reach.
- If [two nodes](bug-two-silent-holders.md) are silent, as some always are in a large network, listings and older names give 503 until the nodes return or the operator names the gap in `lost_sectors`. Reads by receipt and new writes go on.
- A restore computes another digest than before, so all verifiers must restore with the same build.
