# A successor was dealt more than its share of a flood

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** In ten seeds of `cargo xtask flood --ledger --nodes=45 --replicas=1024 --idlers=1 --spread=0.8 --appends-per-s=0.5 --within-hours=8`, one node made 1.47 even shares of the repairs, where 1.4 is stated.

**The cause.** The limit applied when a node was drawn, but not to the rest of the copyset that followed. It was also worked out from attempts, so repairs that were dealt twice raised it.
The flood's test had too few replicas on a node for copysets to form, and allowed 1.5.

**The fix.** A successor that has had its share is replaced by a new draw. So that this seldom splits a copyset, a draw prefers nodes that have room in their share for all of it. The share is worked out from replicas.

**The test.** `no_successor_in_a_copyset_is_dealt_more_than_its_share` runs that flood, and both flood tests now allow 1.4, rounded up to a whole repair. The smaller one needs that rounding: its busiest node makes 43 repairs, where 1.4 shares are 42.97.

**The cost.** A copyset is now and then split between two successors. This is part of version 8 of the rules.
