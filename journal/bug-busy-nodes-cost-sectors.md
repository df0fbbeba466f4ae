# Busy nodes cost a gateway its sectors

**The problem.** A node whose seals are behind declines a lane's first batch. The gateway then freezes the lane, and the ledger closes a sector with its empty lane.
When every node was busy, the gateway tried one lane after another at once, and paid for a new sector each time. One chaos run on a starved machine opened 250 sectors for 422 writes.

The figures are from the planner's test on virtual time, in which every node is busy for 30 s. A calm run takes 7 sectors, and the test allows 28.

| change, each on top of the last | sectors |
|---|---|
| after three declines in a row, pause for 0.5 s, doubling to 4 s | 71 |
| begin only one lane after each pause, and during a pause count the sectors of avoided nodes as spare | **26** |

The pause alone was not enough, because every batch that had waited took a lane of its own when it ended. A first batch that all three nodes sign ends the pauses, and lanes that are already filling never wait.
The price is up to 4 s more once the nodes recover. With eight seeds every file was saved, the slowest after 32 s. We did not repeat the chaos run.

**Left alone.** A node that is too busy for a first batch still reports its free pads. Reporting none would save more sectors, but a gateway refuses small uploads after 2 s without pads, so a short delay could become a refusal.

We later wrote a test for that with a real node, and it passed with no change: the node showed no free pads while it was too busy. So that change may gain little.
What is still lost is each spare lane that is sent a first batch, and a probe cannot tell a busy node from one whose pads are all lent. Asking the nodes before each first batch has not been tried. `nodes_that_are_busy_for_a_moment_cost_no_sector` is expected to fail.
