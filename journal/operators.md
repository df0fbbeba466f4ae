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

`cargo xtask test bad_input` runs some 290 pairs of a slip and a command. Reading the code for that table found these, none of which gave any error at first:

- `put` with another network's genesis paid for every file before it refused the receipts. The gateway now says which network it serves.
- A node that listened on `0.0.0.0` with no `public_address` registered that as its address.
- `verifier ceremony` on the `secrets_dir` of another ceremony printed that network's key, and `genesis` took a mistyped one.
- A `tenants_file` in a folder that does not exist meant no tenants, and a malformed `postgres` was waited for without end.
- `gateway tenant add` as root left a file that the gateway's own user could not read, which locks out every lab.
