# The guide allowed a restore with gateways that could not search the nodes

**Who found it.** An independent tester found it in 463e931.

**How it showed.** Verifiers and nodes had been upgraded from a70166e, and the gateway had not, when the ledger was restored as the guide said. Every older name gave 503, and the gateway's log took four running nodes for silent ones and advised `lost_sectors`.
With a lost catalogue, that advice would have given up every file since the backup. Upgrading the gateway ended the 503s in a second.

**The cause.** The call with which a gateway searches a node is now `node/forgotten/3`, since a node also says whether [a verifier has fetched each batch](bug-restore-and-lost-catalogue.md). Neither release knows the other's call, and the guide did not say so.

**The fix** is to the procedure: [the guide](../docs/operations/deploy.md#upgrades) now has the upgrade finished before the gateways start. No code changed, so there is no test.
We chose not to have nodes answer the old call too. The old gateway's search can bring back refused writes and miss saved ones, and an error is better than that.

**The cost.** A restore in the middle of this upgrade gives 503s until the upgrade is over.
