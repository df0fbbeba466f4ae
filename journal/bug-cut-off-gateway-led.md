# A gateway that was cut off from the verifiers kept the lead

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** The older of two gateways could reach the catalogue but no verifier. The younger served every request, but nobody renewed anything, and files ended. If both started afresh, as they do when PostgreSQL restarts, the younger answered 503 for ever.

**The cause.** The oldest run that beats in the database does the chores, and is the one that catches up with the network at a start. A beat says nothing about the network.

**The fix.** Each run now publishes its reach: fewer than 2f+1 verifiers, the verifiers alone, or nodes with room as well. The chores fall to the oldest of those that reach the most.
A run that reaches the verifiers also retires an older one that has been cut off for 20 of its own beats. Retiring a live gateway was always safe, and it starts again as the youngest, where it holds up nobody.
Runs are only compared with each other, so in an outage that all of them see nobody restarts.

**The test** is `a_gateway_that_is_cut_off_from_the_verifiers_holds_up_no_other`.

**The cost.** A gateway that has peers asks the verifiers one more question in each slot. One that is retired drops its connections, and its writes in flight are settled as after a crash. The table `runs` has one more column.
