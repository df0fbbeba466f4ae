# An upload could never finish once the network had lost one of its parts

**Who found it.** An independent check named it as a suspicion, and the test below confirmed it.

**How it showed.** A part was saved ahead of its completion, and then all three of its nodes were lost. Every completion got a 503. The gateway still listed the part, so `put` did not send it again, and failed each time until the upload expired a week later.

**The cause.** The completion tried to read the part back, and reported that failure as a passing one. Nothing told the client that the part was needed again.

**The fix.** If that read fails and the ledger shows that the part is not kept, the completion gets a 503 with the code `PartUnavailable`. `put` then [sends every part again](bug-rotten-part-never-resent.md).

**The test** is `restores::a_completion_asks_for_an_early_part_that_the_network_has_lost`. Without the fix it gets a plain `ServiceUnavailable`.

**The first fix answered `InvalidPart`, and that was a new bug.** The check of the promises found it (`names`, seed 37341702). Six of eight nodes were killed with their disks intact, and three seconds later a completion got that 400 for an acknowledged part.
Stock clients do not retry it, and abort the upload. Nodes that are away cannot be told from nodes that have lost their data, so the answer is now one that they retry. The test above expects the new code, and `a_part_whose_nodes_may_only_be_away_gets_a_status_that_clients_retry` holds its status.

**`put` did not know the new code inside a slow 200.** An independent check saw that by reading. It did send the parts again, but gave up at once if that completion was refused too, where a plain 503 made it wait and retry.
The client now knows the code as a refusal. `large_uploads::put_sends_its_parts_again_if_one_is_unavailable_and_outlasts_a_second_refusal` checks both steps, and fails without that.

**That made `put` send its parts without end** to a gateway that always gave this answer, since each part counted as progress. It was found by reading. One upload now sends its parts again twice at most.
After that it only repeats the completion, and gives up after the usual minute of refusals. `large_uploads::put_stops_sending_its_parts_again_if_one_is_always_unavailable` fails without that.

**The cost.** `put` may send every part again where waiting would have done. If the part is truly lost, a stock client fails only after its retries.
