# How a verifier votes in lanes

**The problem.** In a [lane](../docs/design/lanes.md) a verifier signs twice for each batch, with no consensus to remember that for it. It must never lock two chains, and its tip must show every batch that it gave a receipt share for, whatever it has lost meanwhile.

`Voter` holds those rules, and has no I/O or clock. It returns what to sign and a list of changes for the journal. The rest of the verifier keeps one rule: nothing leaves until all changes so far are synced.
Signatures and openings are checked outside its lock, and reach it as types that only those checks can make.

## The journal

Only the chosen option was built.

| option | against |
|---|---|
| A file for each lane | A sync for each lane, where a busy verifier needs one for all |
| An append-only log of our own | Lanes close in any order, so it needs compaction, and it must tell a torn end from rot |
| **SQLite, with one transaction for all that changed during the last** | It checks no bytes, so we keep the XOR of the rows' checksums, and check it at each start |

A share is computed while its sync is under way. The three nodes ask for the same lock share and show the same lock certificate, so each is computed or checked once.

## A journal that is put back

A lost or damaged journal is easy: the verifier draws a new id, and the ledger excludes it from every unclosed lane. One that is put back by a moment looks sound.
[Marks](bug-short-rollback-unnoticed.md) named only blocks, and a receipt now runs ahead of those, so the short rollback would have been back for anything shorter than a block.

A mark therefore also counts the journal's writes in this run, and the journal keeps each run's count. Our first idea was one count for all runs. It fails if a verifier is rolled back, writes past the old count, and restarts before a witness calls.
A verifier that is shown more writes than it has treats its journal as lost. If more than f do, their lanes are [stranded](stranded-lanes.md).
We first compared the writes before the block. But after a fork, when the latest folders return, witnesses show marks from runs that those journals never saw, and all would have been discarded.

That was too little when the witness came late. A test of rollbacks failed once in the whole suite, and in one of ten repeats: the receipt had needed no block, so all four logs were whole.
The verifiers gave up their journals and went on, in one case after closing the lane without the batch. We first took the silence in their logs for a deadlock.
Stopping every verifier that learns this late would also stop one that was rolled back alone. Counting them on the ledger would stop a network for good, even if the journals came back.
So such a verifier falls silent, and goes on only if f+1 others still answer, which they cannot if 2f+1 were shown the same.

Nodes get a mark with each lock share, so the three nodes of a batch now hold evidence of it before its receipt exists.

## Smaller choices

| choice | why |
|---|---|
| A lock certificate is kept only once all three nodes have passed | Otherwise the owner would pay for a batch that failed its challenge. The price is that a failed last batch needs a `Freeze` |
| A verifier skips to the ledger's chain only when it is asked for a later batch | Skipping at once would deny a slow verifier's shares to a batch that still needs them |
| A gap is reported after 200 ms | Pipelined calls overtake each other, and each report makes a node send its batches again |
| A closed lane stays in the journal for a minute at least | A power cut can take the ledger that a verifier answers from back by half a second, to where the lane is open |

## Planted bugs

`tools/sim/voter-bugs` has 14, each against one rule. Apply one, and run `cargo test -p verifier --lib lanes::`. We compiled all of them into one build behind a switch, and each failed at least one test.
They do not cover the wait for the sync itself, which is outside `Voter`.

## What went wrong

- The first verifier answered none of the ledger's questions about lanes, so nothing could be saved. The unit tests do not use the router, and the first test with a real committee found it.
- Six tests with a lying verifier showed its cheating friend passing every window. The friend dropped its first listed replica, which could now be an unused lane, and so lacked nothing.

## A false copy

With ordered appends verifiers fetched each masked batch, and a false one cost collateral. An opening that fits the commitment and the pad but not the batch shows the same, and no damage to a disk produces one.
Anyone can spoil a right opening's last path, though. So a verifier accuses a node only if the opening came on that node's own connection, and the ledger waits for f+1. Signing each `Open` would have cost every batch.
A cheater can still withhold the opening, as it could withhold the batch before.

## What remains

- Power cuts around each sync are only simulated. On processes the verifiers are killed together, which loses no written byte.
- More than f journals that are put back before any witness calls can give stale tips. The verifiers stop only if 2f+1 learn of it within about 2 s of each other.
- A false chunk that a later slot draws is an ordinary fault, with no forfeit of its own. Verifiers accuse nobody in a slot, and the ledger ignores an accusation once the lane has closed. `a_false_copy_that_a_later_slot_draws_costs_collateral_too` shows the ledger's part, and is expected to fail.
