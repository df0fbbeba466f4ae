# Order first, execute afterwards

**The problem.** Verifiers need one history. An upload waits for it five times, the ledger is too large to rebuild from the
start, and commonware's API changes monthly, so as little of our code as possible should touch it.

| option | for | against |
|---|---|---|
| execute before voting, as commonware's `glue::stateful` does | a block is valid, and a certificate covers the state | a state for every unfinalized fork, kept in its database; execution inside the view's timer, so a slow ledger loses views |
| **order opaque bytes, execute after finality** | consensus knows nothing of the ledger; one state; a slow ledger only lags | blocks can hold junk and repeats; no certificate covers the state, so a snapshot needs f+1 peers |

Only the second was built, and a [state digest](state-digest.md) was added to it later. The ledger must reject replays and forgeries anyway, and a lying leader can waste only its own block.

## Votes are signed with Ed25519, not with the network key

With threshold BLS, each verifier signs twice and checks two certificates for every block: 2.5 ms at our prototype's 0.25 ms and
1 ms, before any recovery. With Ed25519, curve arithmetic is a few percent of the profile (journal/consensus-timers.md).
BLS would buy small certificates that outsiders can check, but no outsider reads our blocks. Two reasons matter more than CPU:
a verifier that has lost its share can still vote, and a leaked old share cannot fork the chain. There is also no per-view seed to misuse.

## The anchor

A checkpoint carries an anchor, and f+1 peers must agree on it byte for byte. Our first idea was to put the block's
finalization in it, which is what commonware starts from. That fails twice: each verifier holds a different 2f+1 signatures, and a
block that was finalized through its child has none. So the anchor has only the block's digest and view, and the committee. An empty
chain asks peers for a finalization at or below that view, which a liar can withhold but not forge, and the blocks up to the anchor are skipped.

Blocks are read back from disk at the application's pace. Replay after a restart is then the same code as everyday delivery, and
a slow application never holds up a vote. A verifier is told that it is behind when its chain has stood still for 2 s and f+1
members say that they have deleted the next block, so one liar cannot force a sync.

## What failed

- **`Blocks::next` was safe to cancel, but not fair.** It asked the archive afresh at each call. Inside a busy `select!` it was
  cancelled before every answer: at 5,000 transactions a second, p99 was 2.3 s and 30% were refused. We blamed the disk, until
  the logs showed that no view had been lost. The read now outlives its caller: p99 0.15 s, none refused.
- **Pruning deleted an ended committee's files under its running archive**, which commonware takes for a failed disk. The run of
  random faults found it, on a restart soon after a handover. The archive is now closed first.

## Limits

A lying verifier can flood its links with megabytes, and slow the others' one network thread. Only the rate of messages is limited.
If every verifier loses its blocks at once, their checkpoints alone cannot restart the chain: that takes [a restore](ledger-backups.md).
