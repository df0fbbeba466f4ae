# Read-only mode served an empty or half-rebuilt catalogue as if it were whole

**Who found it.** An independent tester found it in 6f06f79.

**How it showed.** There were two cases. In the first, the verifiers and the catalogue were lost, and the gateway started once as usual before its operator set `read_only`. It then gave 404 for every saved file, and an empty list of buckets.
In the second, the verifiers were lost while a rebuild was waiting for a sector. In read-only mode the gateway served an overwritten version and a deleted file with a 200, and without the header that marks an incomplete catalogue.

**The cause.** Read-only mode took three things for granted:

- That a catalogue with an owner has contents. The owner is set when a gateway joins, before anything is read back.
- That only the [gaps](rebuilding-with-gaps.md) which a rebuild has given up waiting for make a catalogue incomplete. An ordinary gateway waits for the others before it answers, but a read-only one never reads them.
- That an operator who accepts answers without the verifiers also accepts those that the catalogue itself knows to be doubtful.

**The fix.** A read-only gateway starts only on a catalogue that has been compared with the ledger: one that has a bookmark, or a run that was level. It counts every gap, and takes one that was still being read to supersede any version.
It refuses what the gaps could change unless `serve_incomplete_after_s` is set, as an ordinary gateway does.

**The tests** are `emergency::read_only_mode_refuses_a_catalogue_that_a_gateway_has_only_opened`, `emergency::read_only_mode_serves_a_half_rebuilt_catalogue_only_if_stale_answers_are_allowed` and the catalogue's `a_catalogue_knows_what_it_lacks_once_a_rebuild_has_listed_its_gaps`.

**The cost.** To read by name from a catalogue with gaps, the operator must set a second option. That includes a catalogue that lacked nothing, if the verifiers were lost in the moments in which its gateway was catching up after a start.
