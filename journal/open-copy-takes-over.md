# A gateway on a copy of the tenants' folder takes over when the others stop

**Open. Found by** an independent tester, a model.

**How it shows.** A gateway that has a copy of the tenants' folder is kept out, and goes on trying. When the others stop or restart, it takes the key. It then goes by the copy's keys and credit, and keeps out the gateways that have the real folder. [Revoked keys stay revoked](revoked-keys.md).

**The cause.** [Folders are compared](bug-gateway-took-another-folder-for-the-shared-one.md) only with those of a gateway that is serving. The first to start has nobody to compare with.

**Why it stays.** We thought of two fixes, and have built neither.

| fix | what is wrong with it |
|---|---|
| A gateway that was once kept out never takes the key | A sound one is kept out too, until a peer has read its id. If that peer then died, the service would stay down. A copy that starts first would still serve |
| The catalogue remembers what the folder last held | A folder that is restored from a backup is such a copy, so it needs a new step by which an operator accepts one |

So stop a gateway that logs `another shared_dir or tenants_file` before you restart the others.

**The test** `a_gateway_that_was_kept_out_stays_out_when_the_others_stop` is expected to fail.
