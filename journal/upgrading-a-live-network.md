# Upgrading a live network

## The problem

At b1aef5fb the only way to change a rule was to restore a backup, which rolled the ledger back. So a network under rules 8 kept four bugs that rules 9 had fixed, each with a test that was expected to fail,
and the live rules had branches on the version. A change of a record had no way at all: b1aef5fb cannot open the ledger of f3a18aa, the release before it. An archive with two-year terms could not be upgraded.

## The options

None of the others was built. They were ruled out by argument.

| | why not |
|---|---|
| migrate the checkpoint, and drop the later blocks | A checkpoint is up to 256 blocks behind the log, so receipts would be reversed |
| have the old binary checkpoint before it stops | It may have been killed, and it has no such command |
| keep branching on the version in the live rules | Every later change must preserve the old behaviour by hand, and no record can change |
| freeze the rules, and share `protocol` and `proof` with the live code | A new variant of `Action`, or another way to pick leaves, would silently change what an old block does |
| **freeze all that a block's result depends on** | Chosen. It costs a crate that nobody edits. It was copied by a script, and the compiler's dead-code warnings said what to leave out |

## Where the votes are counted

The first idea was a table of `Ready` votes. That cannot work: before the switch, old and new verifiers confirm each other's state digests, so the state must be exactly the old one.

A count outside the state has another trap. A verifier that is upgraded late resumes from a checkpoint that the old release wrote, which knows nothing of earlier votes. It would count fewer than its peers, and switch at a later block.
So the count starts afresh at every height where a checkpoint can be, and verifiers vote again in each count. A count lasts 64 blocks and not 256, so that the vote of a verifier that has gone back lapses in about 13 s of idle blocks.

Votes can still carry just as their voters go back, and then the old release runs on past that block. A later upgrade would replay it, and switch in the past. So a verifier ignores a switch at or below the height that it has answered from.
If 2f+1 confirmed a later state under the old rules, too few are left to confirm that switch. No test reaches this case.

## What the migration does

It closes every open sector with the frozen rules, which already know how to refuse an append and complete a segment. The live rules then inherit no upload in flight, however they come to handle uploads.
The first version also charged the usual fee for a refusal, which a stored network showed as two credits that had moved. It now charges none.
Tables that have not changed pass as pages. The new state's digest hashes every record, so verifiers that migrate differently cannot confirm each other.

A past restore stays as data: the labels on verdicts, the ids that were skipped, and the sectors that the ledger may have forgotten. Nodes go on keeping those, since a receipt from before the restore may be the only way to such a file.

Nodes on the old release get no new work. Today they could do it, but the next change to uploads would otherwise need every operator to upgrade at once. The cost is that uploads wait for three operators' nodes after the switch.

## The tests

The stored networks are 2 MB each, with segments of 16 KiB. Pads are most of that, since they do not compress. With segments of 32 KiB one was 3.7 MB.
A ledger records its members' ports and a genesis cannot be edited, so each archive has fixed ports, and its tests take turns.

Balances move with every window, so "the same" needed a moment at which nothing moves. With no node running no window closes. The recorder therefore restarts the old verifiers alone to read the ledger, and the test does the same with the new ones, beside a stand-in for the one node that they must reach.

The first recording had a sector being placed, whose fee moved while the ledger was read. Letting the old verifiers settle for ten seconds before the copy was worse: they heard no node, and both releases then failed every node for that window.
Now the gateway and the nodes are killed 0.8 s before the verifiers, which is enough for a placement and less than a deadline.

One wrong guess: that a gateway gives the same receipt for a file for ever. The old gateway had saved a file again after the restore. The recorder now keeps both receipts, and the test reads with each.

## A rolling upgrade under load

`tools/upgrade/rolling.py`, with six clients, four verifiers and six nodes, a debug build, and a machine that was busy with other work. One run each. Verifiers were killed, and nodes and gateways stopped.

| | SQLite | PostgreSQL |
|---|---|---|
| from the third verifier's upgrade to the ledger's first answer under rules 10 | 2.7 s | 2.5 s |
| writes acknowledged, all of which read back | 179 | 195 |
| requests that got an error | 335 | 235 |
| failed verdicts, of 54 | 0 | 0 |

Each run first upgraded two verifiers and went back, and left one node on the old release, which kept passing. The migration has not been timed on a ledger of full size.

## A network under rules 7

Run once, with debug builds: f3a18aa wrote six files, among them an empty one, an overwritten one and a masked one, deleted another, and was killed. The new verifier exited, naming the rules.
With b1aef5fb's nodes and read-only gateway and no verifier, `aws s3 sync` fetched exactly the six, and `put` saved them in a new network.
