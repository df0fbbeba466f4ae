# A miss is forgotten if f+1 verifiers stall at that moment

**Who found it.** An independent review of f3a18aa reported it as a bug, and the record does not say who first saw it.

**This is now a stated limit, and a narrower one than this page says.** With two verifiers of four stalled, the other two's noes fail the node. It takes three, as [the check of the limits](checking-the-limits.md) found.

**How it shows.** A node leaves a challenge unanswered while more than f verifiers are paused, starved or behind a full link. They abstain, the slot does not count, and it is repeated with a new beacon, which the node may be able to answer.

**Why.** Take four verifiers, of which A and B stall from the challenge until after its deadline, and C and D report that the node was silent. Compare two histories.

1. The node lacks the leaf, and stayed silent.
2. The node is honest. C lies, and the node's link to D lost the challenge. The node did answer A and B in time, or never got their challenges, and they were not running to see it.

The ledger gets the same reports in both. It may not fault the node in the second, since neither the verifiers' slowness nor trouble on its links to f of them is a node's fault. So it cannot in the first. If all four stall, it has no reports at all.

| other ways | why they fail |
|---|---|
| ask for the same leaves again | by then the node has had time to reseal them, so the answer shows nothing |
| count the noes of those who took part | that is the second history. It also helps only while f+1 still take part |
| have the node prove when it answered | only the verifiers can date an answer, and they were not running |
| add further draws after each void slot | a node that was hit still gets a fresh draw in place of a certain miss. It shrinks the gain, and loads honest disks just when verifiers are slow |

**How much it gives.** A stall that does not depend on the challenge voids hits and misses alike, and the repeated slot is as likely to hit, so the 99% stands. A cheater gains only if it can cause the stall after it has seen the challenge.
[What a node sends](bug-node-stalls-its-verifiers.md) and [a stranger's connections](bug-stranger-takes-the-threads.md) no longer tie up a verifier's threads. Flooding the links into f+1 verifiers still voids slots.

**What to do.** Give verifiers links and cores to spare, and treat a rising `verifier_abstentions_total` as a possible attack.
