# An unread sector that had ended was taken for one that had been read

**Found by** an independent tester, a model.

**How it showed.** A deletion's sector ended before a rebuild had read it, because the rebuild was interrupted for long, or the gateway was paused. The deleted file was then served, and a closed bucket was open to strangers.

**The cause.** Doubts were worked out only at a start, and not if the catalogue's gaps were from a rebuild that had never gone into service. A sector that has ended has no segments, so its gap closed as if it had been read.

**The fix.** An attempt at a gap now says whether it was read, had ended or was [given up](bug-lost-sector-showed-old-versions.md). `Recovery::narrow_gap` is the one place that closes a gap, and it first stores the doubts in the usage file and the catalogue. A start also works them out if there is any gap. A catalogue that has already closed such a gap bears no trace of it, and only a rebuild doubts its files.

**Tested by** `a_rebuild_that_is_resumed_after_a_deletion_has_ended_doubts_the_file` and `so_does_one_that_is_waiting_when_it_ends_and_then_a_read_only_gateway`, in `objects`.

**The cost.** Such a gateway gives 503 for old files and for settings until their tenants confirm them.
