# An independent review of the protocol

Someone who wrote none of it read the code for attacks by colluding nodes, f verifiers, a gateway, a tenant and a stranger.
Each fix has a test that failed first: `cargo test -p ledger abuse`, and `cargo test -p verifier --test rounds --test inspections`.

**Read:** all of `protocol`, `ledger` and `verifier`; receipts, canvassing and reads in `client`; the node's appends, reads, prover, audit, healing and
deletion; the gateway's archive, store and S3 front; `get`; TLS and routing; and the limits on blocks and the pool. **Not read:** the rest of `consensus`,
the seal ([its own review](seal-review.md)), the data trees, the node's disk format and sealer, and most of the catalogue's SQL.

**Looked for and not found:** a panic, overflow or non-determinism that a transaction can reach; a way to forge, stretch or reverse a receipt or verdict; a
deletion on an answer that is not final; a 503 for a file that exists or later does; a way into another tenant's files, or out of `get`'s folder; a way to bias a beacon.

## Fixed

**High: one verifier could stop the ledger.** Votes leave no outcome, so they can be repeated. After a report of 300,000 misses, each repeated cutoff had the round
judged again in 36 ms, and each report with a false beacon cost a 1.5 ms check (timed in a throw-away test, on a busy machine). A block holds 16,384, which makes
10 minutes or 25 s, at every verifier and every replay. Now a seat's cutoff counts once, its beacon is checked once in a round, and a report may name only nodes that were asked.

**High: one node could void slots.** A sound proof that was late by no more than our stalls made us abstain from the whole round. A busy verifier stalls for 3 ms in
most slots, so a node holding nothing could aim a millisecond late. Done in the slots that a friend missed, that undid the 99%; done always, no window closed.

| option | trouble |
|---|---|
| say yes to such a proof | passes a late proof |
| always say no | faults an honest node for our stall |
| abstain for that node alone | the misses of others stand, but the slot is still void |
| **abstain only if no present node plainly missed, and after four slots with no late proof** | an honest node that is late by less than our stall, in a slot where another fails or soon after, gets a no |

The price is small, since a node sends what it has at three quarters of the deadline. Each verifier now abstains like this in at most one slot of five. With one of four lying or down, late nodes
that take the other three in turn could still void three slots in five, which delays verdicts but excuses no miss.
The [simulation](simulation.md) later confined all this to stalls under a sixteenth of a deadline. Verifiers that often stalled for longer than that, and together, were open to the attack as before.
[Abstaining node by node](abstention.md) has since replaced all of this, and has neither price.

**High: a stranger could spend a gateway's credit.** An append is charged until its sector's end, and anyone may move that end. By renewing a sector of one segment, one
of its nodes made the owner pay 23 times as much, or left it unable to afford any append there. Refusing to renew open sectors would turn away a lab that has just uploaded,
and closing them would let anyone cut every sector short. So the stranger pays for a full sector, and the owner is credited with the unused part.

**High: hopeless repairs starved the rest.** A sector with three bad replicas on live nodes is the most urgent, holds three hands for a window, and returns to the front.
On a rig a few would stop all repair, with no attacker needed. Sending failed repairs to the back would let a node demote any sector by declining it. Instead, while the first in the queue has had six
attempts in vain, half the slots start from a random place.

**Medium: a fake repair could stay for its whole term.** A verifier forgot its wait for a segment when the node missed a slot. One silent slot in three windows kept the replica
undecided, counted as passing, with its collateral safe.

**Medium: total loss was free.** Collateral was taken only when a replacement was saved. Now a replica that is due when its sector ends forfeits to the owner.

**Low:** two transactions bought much work for nothing. Listing sectors that are being placed, and asking a quorum, were right but had no tests.
The backlog's bandwidth was fixed at 100 MB/s, at which three of seven verifiers decoding each of 800 TB take 40 days. It is now a setting.

## Left open, the worst first

The review left ten things open. [What was done about seven](abuses.md) leaves these parts of them:

- **Nodes know verifiers by their keys,** so one can serve them and refuse labs and peers, and keep its pay. The owner can [have the bytes through the verifiers](abuses.md#serving-only-verifiers), and peers cannot.
- **A fake repair that passes its sample** counts until the backlog reaches it. That costs the node its collateral.
- **Stalling an append costs a node nothing,** and the payer a fee. Three stalling nodes in one sector hold an upload for four receipt targets.
- **A lying verifier** can fill the blocks that it leads with signatures to check, at about a second a block. It can be replaced. ([It can fill the others' too](third-review.md).)
- **Former verifiers** are believed if 2f+1 of those that a client knows lie together, or if the rest are all gone. Certificates and bytes are not affected.
- **Padding is at the gateway's expense** unless it sets a least price.

The other three were the gateway's. [Hidden files now stay hidden](keeping-files-hidden.md), and [a lease and a witness](sharing-a-catalogue.md) deal with the rest, except that:

- **A gateway that has lost its key's lease** to another catalogue can give stale reads until it hears of that.
- **A gateway that starts alone after a reboot refuses reads** until it has caught up, since its disk may have been rolled back. Receipts still read straight from the nodes.
