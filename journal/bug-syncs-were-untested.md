# Nothing tested that a node syncs its folders, or survives torn writes

**Who found it.** [An independent check](final-check.md#what-no-storms-checker-covers) noted it, and an independent review of f3a18aa raised it again.

**How it showed.** A killed process leaves the page cache intact, so every test passed whether or not a name had been synced. The order of syncs had only been read off `strace`.

**The tests.** `crates/node/tests/running/power_cut.rs` stands in for `fsync` and `fdatasync`, and after each of them records what a power cut would leave: the contents of synced files, under the names in synced folders.
It takes one batch from its signature to its seal, and then starts a node on every one of those images. Whatever had been signed for or committed by then must be served, and no record may lack its data.

`a_torn_record_in_either_table_leaves_the_segment_whole_or_absent` and `a_torn_batch_neither_stops_the_node_nor_displaces_the_whole_one` cover writes of which only a part reached the disk.

**What they found.** No sync was missing. The model keeps nothing that was not synced, so it does not try a disk that keeps some such writes and loses others.
