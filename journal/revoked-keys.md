# Revoked keys stay revoked

**The problem.** Revoking a key only removed it from the tenants' file. Restoring that file, which is how a lost gateway is recovered, brought the key back. So did [a gateway on a copy of the folder](open-copy-takes-over.md).

**The design.** The ids of revoked keys are a set that only grows, so any two copies merge by union. It is kept in four places.

| where | from when | what it survives |
|---|---|---|
| `tenants.revoked`, beside the tenants' file | before the revocation is answered | a restore of the tenants' file |
| each gateway's memory | its next look at the file | a restore of the folder under a running gateway |
| the catalogue | within 500 ms, with no network | a restored or copied folder |
| the network | the next slot in which an entry can be saved | the loss of the machine |

A run takes in the catalogue's set before it lets its first key in. Revoking waits for none of this, so it works in a halt and in read-only mode.

In the catalogue a revocation is the deletion of a bucket of the gateway's own, named after the key. Such entries were already saved again for good and found by a rebuild.

| rejected | why |
|---|---|
| A field in the tenants' file | Gateways of earlier releases refuse it, and would stop during an upgrade. It would also be lost with the file |
| A new table and a new kind of entry | A migration and a second job that refreshes entries, for the same result |
| One saved file with the whole set | A gateway would have to reach the nodes before it could let anyone in |
| Waiting for a receipt | A stolen key reads during a halt, so it must be revocable then |
| Taking every key that leaves the file for revoked | A file that was cut short would revoke keys for good |

**What remains.** A revocation is lost if every place that has it by then is lost. One that is made while no gateway is caught up stays in the folder alone until one is. Keys that an earlier release revoked are in no list.
