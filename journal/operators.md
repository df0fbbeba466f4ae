# What an operator is told, and by whom

**The problem.** Operators elsewhere complain of learning that they were unreachable, or had a loose disk, only when they were punished. Ours could stake
collateral on a closed port, and the ledger said that replicas were faulty but not why. The tables below are reasoning: only the last row of each was built.

## Reachability

| option | what is wrong with it |
|---|---|
| dial one's own public address | A router may loop it back, or refuse to. It says nothing of the way in |
| verifiers dial any address, for admitted operators | An operator learns of a closed port only after it has paid, and can still scan from four trusted machines |
| register with no stake, and see whether challenges come | It needs admission first, and a failed try stays on the ledger for good |
| **verifiers dial only the address that the call came from** | It cannot check a machine that is reached at another address than it calls from |

The caller names a port and no host, so there is nobody to aim at. The answer is yes only if the caller's own key completes a handshake, and every no takes the same 3 s,
so a neighbour behind the same router learns nothing of its ports. A call costs its sender more than the one handshake that it buys, and strangers share five a second. That last
means that a stranger can keep newcomers from being checked, as it can from asking anything else. The answer also tells the node its public address, which saves a question.

## The reason for a fault

| option | what is wrong with it |
|---|---|
| the node keeps a diary | It is blind exactly when it is down, cut off or has lost its disk, and would have to guess |
| ask the verifiers' logs | They differ, end with a restart, and one may lie |
| **the ledger counts each faulty replica under its first cause** | Its causes are coarse: down, cut off and late are all *silent* |

The count sits in the node's record, which a fault writes anyway, and goes into a table of 96 windows when the window closes. No rule reads it. The running node adds what only it
knows: whether a missing opening was rotten, absent or slow. Its proof times are its own too, so `node status` adds a round trip that it measures, and leaves out the time that a long proof is on the wire.

## Mistyped keys

A key is 64 hex digits with no checksum, and credit given to a wrong one is gone. Half of all strings are not on the curve, and seven in eight of the rest are outside the subgroup in which
real keys lie, so the command line catches 15 slips in 16 with no new format. For the last one, `transfer` stops at an empty account, and `replace-verifier` first calls the newcomer.
That one mattered most: the ledger takes one replacement at a time, and one that names nobody never ends. **It still cannot be called off**, if the newcomer dies for good before its handover.

`cargo xtask test bad_input` runs nearly 300 pairs of a slip and a command. Reading the code for that table found these:

- `put` with another network's genesis paid for every file before it refused the receipts. The gateway now says which network it serves.
- A node that listened on `0.0.0.0` with no `public_address` registered that as its address.
- `verifier ceremony` on the `secrets_dir` of another ceremony printed that network's key, and `genesis` took a mistyped one.
- A `tenants_file` in a folder that does not exist meant no tenants, and a malformed `postgres` was waited for without end.
- `gateway tenant add` as root left a file that the gateway's own user could not read, which locks out every lab.

## Following the guide

[The guide](../docs/operations/deploy.md) was followed once on 11 VMs: 4 verifiers and 4 nodes of 2 cores, and a gateway, a treasury with a lab, and a spare of 1. It differed in these ways: the profile was `rig`,
the binaries were `cargo build`'s optimised development ones, the authority for TLS was our own, and Prometheus was started by hand, on the gateway alone. **The VMs did not boot with systemd**, so it ran as the first process of a
namespace, with its journal and nothing else. The units ran under it unchanged, and it restarted a verifier that was killed. The order at boot, the decoder's unit and going back to an old binary were not tried.

The load was `cargo xtask diary FILE keep --uploads 600 --reads 1200 --seconds 150`, once for the upgrade and once for the losses. The two binaries differed only in some messages.

| step | what happened |
|---|---|
| ceremony, genesis, first answer | 2 s, and four equal checksums |
| `node init` | 7 to 8 s. It refused a disk capped at 120 operations a second, having measured 121, and a port that was open only on loopback |
| from `node init` to pay | Three of the four nodes had been paid after 2 min 40 s, with the keys carried to the treasury by hand. The fourth was paid later |
| a certificate with 10 days left | The alert fired, and ended at the renewal, with no restart |
| upgrading a verifier, a node, the gateway | Back in at most 1.4 s, 0.8 s and 2.2 s. No node was faulted. **160 of 1,493 uploads and 9 of 2,943 reads failed** with the gateway, which does not finish what is in flight, and 12 uploads were refused |
| a node's disk and keys lost, and restored | No replica was faulty after 126 s. With windows of 20 s repair was quicker for 8 of its 20, and `node status` accounted for all 78,000 credits that it lost |
| a verifier's `data_dir` lost; another's secrets lost | Level in 1.1 s; replaced in 2 s |
| the gateway's machine lost, and restored on a new one | Ready in 4 s, with 2,783 files and its tenant's spending |

`diary FILE check` then found all 2,676 acknowledged files whole, the 12 refused absent, the 406 unanswered whole or absent, and 2,352 verdicts unchanged. **But it failed, because 2,227 receipts were not the same bytes as before.**
It was written for power cuts, where the catalogue survives, and a rebuilt one takes each sector's latest certificate. So we compared all 2,666 that the lab had kept with the new ones by hand. Old and new all verified against the file, with the same entry and places.
2,078 new ones named a longer sector and 377 a repaired replica, and none a shorter sector, an earlier end or another root for the same length. We left the check as it is. The documents had spoken only of repair, and now say this too.

The run also showed that a backup brings back the certificate of its day, and that `node status` called a node's pay its earnings, although bounties for repair were most of its balance. Both now say so.
