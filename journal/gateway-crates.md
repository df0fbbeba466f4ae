# The gateway's crates and parts

**The problem.** The gateway was one crate of 25,000 lines. Its `Store` had 32 fields and 172 methods in 21 files, any of which could touch any field. Only the start-up code could make one, so leases, rebuilds and renewals could be tested only through whole processes.

**The decision.** Six crates lie under `gateway`, which now only reads the configuration and starts them. [The architecture](../docs/design/architecture.md#the-gateway) lists them, and the seven parts of the store.

The parts follow from who calls whom. Giving each method to the part whose state it used left these in the wrong place: taking the key, which needs the lease and then a rebuild, went to `Recovery`; the jobs that save tags and settings again went to `Retention`; and asking the ledger what has ended, which both reads and renewals do, became `Expiry`. With those moves each part calls only the ones below it, and the constructors enforce that.

| option | why not, or why |
|---|---|
| Four crates, with names and metadata inside `catalogue` | The S3 layer would import the catalogue for its names, and could go on querying it |
| One shared context that every part borrows | Nothing would show what a part uses. Each now lists its handles as fields |
| A crate for each part | They share one error type and change together |

**What it cost.** `Reads` has a file of lookups that only pass a question on to the catalogue, since the S3 layer no longer asks it directly. The conversion of a failure to an S3 error lives in `objects`, because Rust allows it only in the crate of one of the two types. The alternative was an explicit conversion at every `?` in the S3 layer.

A store can now be built with no server and no process, which [the simulation](gateway-simulation.md) does.
