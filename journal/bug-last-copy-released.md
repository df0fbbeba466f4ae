# The ledger released the last sound copy

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** One holder had an outage and was replaced. Later all three seated holders were destroyed, and the first node came back with its disk. It redeemed its old copy, the ledger
released that copy, and the file could no longer be read or rebuilt. The end of the suspension did the same.

**The cause.** The rule for releasing a retired copy asked only whether its replacement had once been decoded in full, and not whether any replica was still there.

**The fix.** A retired copy is released only while its replacement and at least one other replica are sound: decoded, passing, complete, and on a node that answered the latest slot and serves reads.
What holds a copy back can end in many ways, so the ledger does not wait for a particular event. Each slot reviews the next 512 retired copies, round and round.

Waiting for all three replicas was tried first. It can leave the third with nowhere to be repaired, when the retired copy takes up the only free room.

**The tests.** `last_copies` in the ledger's `rules` tests; `redeeming_the_last_copy_does_not_release_it` and two others there failed before the fix. The random histories now check after every block that no copy was released
unless two decoded, passing replicas have all that it had.

**The cost.** Old copies take up room for longer while a sector is degraded. The rules and the ledger's records are now version 8. A checkpoint or a backup of version 7 is refused, and nothing converts it.
