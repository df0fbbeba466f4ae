# A second review of the protocol

By a reader who wrote none of it, of what changed after `9ac3a7a`. It took under an hour, and was mostly reading. The attackers were any number of nodes, f verifiers,
a gateway, a tenant and a stranger. The prizes were pay for fewer copies, an honest node's fault or collateral, a halt, a forged or reversed receipt or verdict, a wrong answer,
and another lab's data or credit.

**Read:** judging in the verifier (`rounds` but for pacing and peers, and `prove`) and in the ledger; the node's prover and reads; tolls, caps, dealing, shared first challenges and leases; decoders;
the gateway's writes, intents, runs, leases, take-over, resent files, `?quote` and TLS; `put`, `get`, `audit` and `renew`; the dashboard's server and receipt page.
**Not read:** the seal's kernels, consensus, the transport, the gateway's packing and pacing, multipart uploads, listings, `layout` and `deploy/`. No attack below was run on real processes but the first.

## Found and fixed

Each has a test that failed first, named in [the list of bugs](bugs.md).

1. **`put` skipped files that were gone.** It held the bytes to a receipt, and a receipt outlives its term. A lab that saved a folder again after two years was told "already had, receipt checked".
   Now the verifiers must say that each sector is there, with a replica that passes.
2. **A liar could double an honest node's reads.** It knows the beacon first, so it opened the challenge on its own account, and could evict the finished proof by asking for junk. Its no then made the
   witnesses recall, and the node read everything again, on a disk that proofs already half fill. Their noes to what came late would have joined the liar's. The proof was also kept for only two deadlines, and a recall may come after 2.7.
3. **Witnesses widened the gamble on a stall.** A calm reader can be surprised for 1.25 deadlines in 33, which [leaves just 1%](abstention.md#stalls). A witness is exposed until its recall ends, up to 3.95. Two such
   make e^−5 into e^−4.4 or worse, over 1.2%. With 128 calm deadlines first it is 3.95 in 132, less than a reader's. The price is that a verifier which stalls once in ten minutes on `production` always reads.
   The better fix is to let a recall run until the node has had its time, since the fingerprints make that safe. It needs the listener to see the watchdog.
4. **The cutoff did not wait for a witness.** One may report 4.55 deadlines after the beacon, and the cutoff came at 4. A liar and one bad link could then have failed an honest node. It is now 5.

## Looked for, and not found

- **A fingerprint without the leaf.** The salt keys the hash, so nothing can be worked out beforehand; a leaf has one right opening; and whatever differs in the recall is struck before the check.
- **A liar and a witness passing a cheater.** A witness says yes unseen only to what already has f+1 yes on the finalized ledger, and the first of those that is honest did see it.
- **A miss that is void in a slot that counts.** An excuse lists the wrong openings as noes. Openings that were never asked for gain a liar no more than abstaining.
- Pay or refunds twice through laps; two seats for one operator through second attempts; a toll taken for a forged transaction; overflow in the fees.
- A warrant of use to a stranger: it names one replica, so the only node that sees it can replay it only to itself.
- Pieces shared between tenants, or with less than a whole term: a resent file shares only with its own key's newest version, after reading it back.

## The checkers that changed

| change | was the old one wrong? | as strict? |
|---|---|---|
| storms: a receipt may be an earlier write's (`b3690ff`) | Yes. Equal bytes were always put down to the later write | It was not: a refused twin that landed in the same sector passed. Now the version must match too. If the earlier receipt was never seen, the two still cannot be told apart |
| simulation: an honest node need only not be faulty | No. Seeds 0 to 9,999 pass with it put back | It was not: such a node could go unpaid. It must pass again |
| simulation: a late reply is no reseal (seed 4828) | Yes. An empty challenge needs no reseal | Yes. A yes to either is still a breach |
| simulation: excuses, and added starvation; the planted bugs; the model of judging | They follow the new rules | Yes. Starvation draws its own dice, and no seed, limit or property was dropped |
| giving notice: four windows, not two | Yes. A failing replica now waits until it is due | Yes, the same forfeit is asked for. Its repair begins later, as any other's does |
| the ledger's tests: two passes of rounds, and a long `hedge_ticks` | They follow shared rounds and second attempts | Yes. `dealing` and `histories` cover second attempts |
| the rogue that is short of one replica (`5c0bae8`) | Yes. It could come to lack only a refused append | Yes. No assertion changed, and `a_node_short_of_one_replica_fails_whatever…` now holds it to that |

This review changed one figure itself, in the test of the cutoff, along with the rule.

## Left open, the worst first

- A decoder can pass a fake seal in its verifier's name. It is as trusted as the verifier.
