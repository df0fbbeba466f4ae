# Junk could keep nodes from redeeming, and repairers from demanding

**Who found it.** An independent review of f3a18aa found the use of the free room by reading, and the record does not say who found the wait behind a payer's demands.

**How it showed.** By reading, and then in a test. Any known key, such as a lying verifier's, can use up a slot's free room. Nodes have no credit, so they could then not redeem a copy, give one up, report damage or demand a segment for a repair.
A payer with 256 open demands also made every repairer's demand wait.

**The cause.** Those four transactions were not among the duties, which are always free, and repairers were limited by everyone's open demands.

**The fix.** Each is a duty if it will apply and tells the ledger something new, so it is free only once. Repairers are limited only by other repairers' demands.

**The tests.** `a_flood_keeps_no_node_from_getting_a_sector_repaired_or_its_collateral_back` and `a_payers_open_demands_do_not_make_repairers_wait` failed before the fix.

**The cost.** None, beyond version 8 of the rules.
