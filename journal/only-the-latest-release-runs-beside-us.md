# Only the latest release runs beside this one

**The problem.** We promised that processes of every earlier release would keep working beside new ones (P95). Each new call therefore had a branch for a peer that did not know it, and five of those branches switched a protection off:

| the call | what "I do not know this call" counted as |
|---|---|
| `KeepReceipt` | The node has synced the batch's certificate |
| `RecallMark` | The node holds no mark against this verifier |
| `ReadHeight` | The verifier is recent enough to be believed |
| `HasBlock` and `ShowStamp` | The catalogue is neither from a fork nor from a snapshot |
| `AncestorOf` | The checkpoint is on our log |

Three known issues had a clause for release 0.2.0 because of them. The promise was not kept either, since [a gateway of release 0.1 paid for sectors that it could not use](bug-old-gateway-pays-for-sectors.md).

**The options.** We could have kept the branches and warned while an old process ran, but a warning protects nothing. We could have removed the old rules too, but a killed network replays its last blocks under them.

**The choice.** What any release stored still opens. Only the latest release's processes must work beside the new ones, so a network of release 0.1 or 0.2.0 stops once for its upgrade. An unknown call is now an error like any other.
The gateway no longer asks which rules are in force before it opens a sector, `gateway price` no longer looks for an old gateway, and `status` no longer warns of release 0.1.

**What we nearly got wrong.** The stand-ins of several tests, the storm's nodes and the cheating nodes all relied on those branches without saying so. They now answer the calls. `tools/upgrade/rolling.py` was to go too, but nothing else upgrades the latest release one process at a time under load, so it only lost its cases for release 0.1.
