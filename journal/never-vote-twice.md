# The vote journal lives with the keys, and peers check it

**The problem.** commonware syncs each vote to a journal before sending it. A verifier that keeps its key and loses that journal
signs a second block for the same view, and an old copy of a disk looks like a good one. But silence has a price too: when all
restart together, or one restarts while another is down, the others are stuck in a view *until this verifier votes in it*.

| option | assumes | fails when |
|---|---|---|
| always stay silent until the network is past what peers report | 2f+1 others can go on | all restart, or one is down: it never resumes |
| the same, but give up waiting after a while | a stall means that the journal is good | a disk is rolled back during a stall: a double vote |
| a mark of the highest view, beside the keys | that folder is never restored | keys come from a backup. It also costs a second sync for each vote, and a verifier with no journal still can't vote in the stuck view |
| drop the share and reshare | an operator at hand | every restart, since it cannot tell which ones lost something |
| the journal itself beside the keys | that folder is never restored | keys come from a backup |
| **that, and peers' signed evidence** | see below | the journal is old *and* no peer heard shows a lost vote |

The table is reasoning; only the last row was built. Moving the journal costs no extra sync, only a second commonware runtime, since each has one folder.
A lost or rolled-back data folder then loses no vote, whatever peers say, and the verifier can vote at once even with another down.

## The rule

Before it votes, a verifier hears from 2f members, and fetches the blocks that they have. Each shows its latest certificate, the
last vote that it had from this verifier, and the latest certificate with this verifier's signature in it. Certificates survive the
peer's own restart. All of it is signed, so a liar cannot silence anyone.

- If the journal has all those votes, it votes.
- If one is missing, the journal is old. It stays silent until it holds a finalization two views past everything shown, and starts from there.

Why two: it voted in view v only after a certificate for v−1. Of that certificate's other 2f signers, at least f are among the 2f
heard, and with this verifier counted as one of the f faults, one of those is honest. That one voted in v−1, so it holds a certificate for v−2 or later.

## What is left

An old journal goes unnoticed if none of the 2f shows a lost vote: they lie, or never had the votes, or restarted and hold no
certificate with one in it. The verifier is then one of the f faults, which consensus survives. No rule can do better and stay
live, since this looks exactly like an honest restart. And an old journal with f others down halts the ledger until one returns.
`it_does_not_vote_twice_although_no_peer_can_show_it_the_vote_that_it_lost` is expected to fail.

## The test

`cargo test -p consensus guard`. Three puppets never vote, and record all that one real verifier signs. It leads a view that cannot
end, and is given a different transaction in each life. With the journal moved to the data folder, the test saw two proposals. One
test keeps that sight honest: with the journal lost and every peer lying, it requires the double vote.

Breaking the guard did **not** fail our run of random faults, although that deletes journals: a live network has left the view before a
verifier is back. Killing processes is no test of this.
