# The simulation missed two planted bugs

[Both had survived hundreds of seeds](lanes.md#what-remains). Neither checker needed a change.

**`NoSecondChance-debt` needed a longer storm.** It lets a void sweep make up a debt. But a void slot is drawn again, so the node nearly always earns its pass anyway. The bug shows only if one node's proofs stay void through two windows and their make-up slots, and a storm lasts 13.5 s.
We first tried `--flapping` and `--gang`, and neither caught it in 100 seeds. The new `--debtor` has brief stalls excuse one late node for a minute. All of 20 seeds then caught the bug, and none of them broke without it.

**`HonestNeverFaulted-no-roll-call` no longer planted what it described.** It removed one check of the roll calls. The judge makes two more, for outages and for blind spells, and an earlier try had removed only one of those. We take it that they hid the bug, but did not remove them one by one.
The patch now does what its title says: a first challenge blames a silent node unless the latest slot found the verifier cut off. Seven of 100 plain seeds caught that, and 24 of 100 with `--flapping`. It is a coarser bug. [A later test](restored-tests.md) fails if only the first check goes.

These runs applied each patch by hand. The other 31 were not run again.
