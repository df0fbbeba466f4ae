# After a restore, files on nodes that had joined since the backup could be missed

**Who found it.** An independent tester found it in 6f06f79.

**How it showed.** Three nodes joined after the backup, while all the older ones were down, and took some uploads. The ledger and the catalogue were lost, and the ledger was restored.
The gateway served an overwritten version and gave 404 for saved files, although their three holders were running.

**The cause.** The [search of the nodes](bug-restore-and-lost-catalogue.md) learned of later nodes only from the directories of two older ones. It closed its gap without them, and nothing searches again when they register anew.

**The fix** is partial. The search also asks every node in the gateway's own `nodes.json`, which a restored ledger cannot erase. That covers a lost database, and a lost disk if the operator copies in the file of a later node.
The guide now has later nodes registered again before the gateways start, which makes them members that must answer.

**The test** is `restores::nodes_that_only_the_gateway_knows_of_are_searched_after_a_restore`.

**The cost.** A node that only the gateway remembers, and that has since gone, counts as one of the three silent nodes that keep the gap open.

**What is left.** If the gateway's `nodes.json` is lost too, and neither step of the guide is taken, nothing that the gateway can ask has a record of those nodes. It cannot tell that from a network that nobody has joined.
`restores::nodes_that_nobody_knows_of_are_searched_after_a_restore` shows this, and is expected to fail. We considered two remedies, and built neither:

- Unregistered nodes could announce themselves to the others. That is a new call, which any stranger could make, and it does not help while they are down.
- The gateway could search again whenever a node registers. Its answers would be stale until then all the same. To refuse during each such search would let any new node stop all reads by name.

To search again by hand, register the nodes, stop the gateways, set `recovered_history` to 0 in the usage file beside `tenants_file`, and start them on an empty catalogue.
