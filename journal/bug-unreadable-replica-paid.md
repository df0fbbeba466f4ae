# An unreadable replica was paid for the window in which it was replaced

**Who found it.** One of the project's own tests found it in a run of the whole suite, and the record does not say who ran that.

**How it showed.** `a_file_is_not_called_safe_while_every_copy_of_a_segment_is_damaged` failed in one run of the whole suite. A node had reported a damaged segment, and failed three windows for it.
Its replica was replaced about 0.6 s into the next window, and the node passed that one.

**The cause.** An unreadable replica is marked faulty in a window when a slot asks for it, or when a recheck fails. If it lost its seat before either, its node had no failing replica left, so later slots did not look at it. It was still on that window's roster, and so was paid.

**The fix.** A replica that has unreadable segments is marked faulty as it is replaced.

**The test** is `an_unreadable_replica_fails_the_window_in_which_it_is_replaced_however_early_that_is`, in the ledger's `rules` tests. It failed before the fix.

**The cost.** None to a node whose replicas can be read. This is part of version 8 of the rules.
