# One flipped bit in a node's metadata destroyed sound data

**Who found it.** An independent review of f3a18aa found all four cases.

## How it showed

Each case needs a node that is the last holder, and a restart.

- With one bit flipped in a record of `table-1`, no segment of that sector was ever repaired, although the others could be read.
- With one bit flipped in a masked batch's header, the node deleted the batch, which had a receipt.
- With one bit flipped in `retention-1`, it forgot every term, and emptied trash that was still in its term.
- With one bit flipped in `STAMP`, it refused to start.

## The cause

Whatever failed its checksum was taken for a write that a crash had torn, and so for something that nobody had been promised. Rot looks the same.
The table was also the only place with a sector's list of data roots, and a repair needs all of that list before it can check any segment.

## The fix

The node corrects what it can, and quarantines the rest. [The guide](../docs/operations/node.md#damaged-metadata) has each kind of file.

- A cryptographic checksum also corrects one bit: flip each in turn until it matches. That needs no new format, so it helps disks that earlier builds wrote.
- The table and the notes on terms each have a mirror. The table's is written last and erased first. A record that only the mirror has is held against the slot's data before it is believed.
- A batch's page roots can be computed from its pages, and the rest of its header is on the ledger. So a batch with no header at all is taken back from quarantine. The `saved` marker plays no part in that.
- A rotten Merkle path beside sound sealed bytes is computed again. Before, the last holder reported that segment as unreadable.

## The tests

`crates/node/tests/running/rot.rs` damages each kind of file on a lone node. `crates/node/tests/parts/store.rs` has the tables, with torn records, and `retention.rs` and
`crates/daemon/tests/files.rs` have the notes and the stamp.

## The cost

Storing or deleting sealed segments takes one more sync, and saving the notes one more file. No receipt waits for the first. The mirror takes 144 bytes for each segment.
No existing file changes its format. Files in quarantine take room until they are taken back or the operator removes them.

## What remains

A flipped bit in sealed bytes or masked pages still costs the last holder that segment or batch, and nothing else.

A last holder that never had some of the roots was [a bug of its own](bug-partial-survivor-stranded.md).
