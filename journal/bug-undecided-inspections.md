# With one silent verifier, a demand blocked every later one

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** Each holder served one verifier and refused two, and the fourth never voted. The demand stayed open, every later one was answered `Busy`, and the holders were paid.

**The cause.** Deciding takes f+1 votes for or 2f+1 against, and f silent verifiers can leave neither. Rechecks, the checks of pads and the decodes of repairs had no end in that case either.

**The fix.** Once 2f+1 have voted without deciding, the others get a window more, or 40 s if that is longer. A demand or a recheck is then dropped, and a pad is withdrawn. A repair's decode is asked again of those that got nothing, three times and with twice the wait each time,
after which the replica is replaced and its collateral can be redeemed. None of this is a fault, since one bad link and f liars can bring it about.

A new demand does not replace an old one at once. A gateway repeats its demands, and would keep cancelling the vote of a slow verifier that was about to fault the holder.

**The tests.** `stalemates` in the ledger's `rules` tests. `a_demand_that_is_never_decided_does_not_block_every_later_one` failed before the fix.

**The cost.** Such holders can still make each segment take a window and a half. One honest verifier has the bytes in that case, and the owner collects them from it. This is part of version 8 of the rules.
