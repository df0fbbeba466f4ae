# Each committee has a chain of its own, and no share is ever published

**The problem.** The ledger names a new committee. The network key must stay, every verifier must switch at the same height, the
one replaced may be dead, and the newcomer has nothing. Consensus learns of the change only after the block is executed, by which time later blocks exist.

| option | why not |
|---|---|
| commonware's `glue::dkg` | reshares in every epoch of a fixed length and announces members an epoch ahead. Short epochs publish the share of whoever is down; long ones make a replacement wait two of them |
| its non-interactive Golden protocol | needs nobody online, but is alpha and only for the other BLS variant |
| one chain, with an epoch ending at a height chosen ahead | voting would have to wait for execution, in case the end is near |
| **its Feldman-Desmedt dealer and player, driven by our blocks** | chosen; the others were read, not built |

## How it goes

1. Executing the block that names the committee starts a round. Each old member deals from its share, with randomness derived from that
   share, so a restart deals the same again. A player syncs a deal to disk before it acknowledges it.
2. A dealer whom every player has answered puts its log in its next block.
3. The block with the 2f+1st sound log is the last of its era. That is a pure function of the blocks, kept in the anchor.
4. The new committee starts a new chain. Whatever the old one finalized after that block is dropped by everyone, and its transactions,
   which are held until delivery, are proposed again. Each member saves its new share, and then overwrites the old one and its deals.

The old chain is served until it is pruned. Without that, a member who missed its last block never joins, and with one verifier
dead the new committee has no quorum; the test stalls when peers stop reporting its end. The anchor keeps the logs, so a member who resumes from a later snapshot still finds its share.

## Waiting for every player

commonware lets a dealer publish the secret of a player who doesn't answer. That player's share is then public, and counts towards the f
that may leak. We refuse such logs. The price: one absent or lying member of the *next* committee stalls the change. The old committee goes on
meanwhile, `status` says who is awaited, and the treasury can name another or give up.

The first ceremony uses the same dealer and player. With no ledger to agree through, it needs every founder, and ends only when all
have saved and confirmed one outcome. Somebody's last confirmation can always be lost, so a running verifier's ordinary report counts as one.

## Giving up on a newcomer

Consensus always let one change overrule another, but the ledger refused a second while the first was pending. So a newcomer that died blocked all later ones, and two dead
verifiers of seven could never be replaced, since each change waited for the other's seat. Lifting the refusal is not enough, for two reasons.

- **The last block of an era may itself name someone else.** Consensus has by then given the key to those named before, and the ledger would seat the others. So the ledger seats the
  committee first and applies that block after. A change that comes so late is told `NotFound`, or is a change of the new committee. The leaver's votes in that block are lost.
- **A newcomer that is given up on keeps its deals,** which make a share of the same key. Each round deals on fresh polynomials, so shares of different rounds do not add up. Within one,
  f newcomers and f liars have 2f shares, which is one too few. So at most f seats change together.

Naming the sitting committee again would have served as a cancel with no new transaction, but it needs every member, and the one to be replaced is usually dead.
A cancel starts no era and no chain, so nobody can vote twice. The tests are `cargo xtask test administration`.

## What is left

Overwriting a file does not erase it from an SSD or a backup, and 2f+1 shares of one old era sign for ever. A dead verifier keeps its old
share until it is started again. Members erase the deals of an abandoned round only at the next handover. A transaction whose every holder restarts is lost, and its sender must try again.
