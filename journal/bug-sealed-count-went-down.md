# A sector's count of sealed segments went back down

**Who found it.** An independent review of f3a18aa saw it in random histories of the ledger.

**How it showed.** In a few random histories, `sealed_segments` fell after a segment had been lost, so the ledger stopped certifying what it had already certified.

**The cause.** A replaced tail counts as sealed once its replacement has been decoded. While the old copy was still retired, the ledger worked that out from whichever replica had the seat at the time.
If that one was lost or replaced in its turn, the earlier decode was forgotten.

**The fix.** The retired copy's record keeps the longest prefix that any replacement was decoded to hold, and that only grows.

**The tests.** `what_a_decoded_replacement_had_sealed_stays_sealed_when_it_is_lost` covers a replacement that is given up. The random histories check after every block that the count has not fallen.

**The cost.** None, beyond version 8 of the rules.

The same histories also had [an unharmed node forfeit collateral](bug-faultless-node-forfeits.md).
