# After a start with a gap, serials were given out twice, or out of order

**Who found it.** Two independent testers.

**How it showed.** In three ways, each within two days of a start with an incomplete catalogue.

- A gateway was killed with writes in flight, a standby acknowledged six copies, and the first gateway took over again. All six were 404 there, and their sources had been deleted.
- The catalogue was lost while an upload was open, and the next upload got the same id. One file was saved with the other's metadata.
- A gateway whose clock was ten minutes fast wrote a version. After a second start with a gap, a newer version was acknowledged, and was then hidden by the older one.

**The cause.** A serial orders versions and names uploads. Only the clock kept it above those that a catalogue did not know of. Accepting a gap moved the count two days ahead of the clock, and from then on the clock did nothing.
Another catalogue went on from the last recorded serial, and so repeated those of writes in flight and of unfinished uploads. A second jump of two days had no margin over the first.

**The fix.** Whoever takes the key's lease asks 2f+1 verifiers for the ledger's time, and counts from a number that stands for the next tick. It serves no write until 2f+1 show that tick, so its successor counts from a later one.
Each tick has room for 131,072 serials, and each restore begins above all ticks before it. No gateway's clock orders versions any longer.

A third tester then showed that a standby of the previous build, which knows none of this, repeats the serials of writes in flight even with no gap. The copies had been lost because a write in flight has a floor, below which its pieces are not sought,
and that was applied to any entry with its serial. It is now applied only if the key and the fingerprint match too.

**The tests.** `the_floor_of_a_write_in_flight_is_not_applied_to_another_entry_with_its_version`, `after_a_start_with_a_gap_a_lost_catalogue_gives_out_no_serial_again`, and `each_holder_of_the_key_outranks_all_that_an_earlier_one_wrote_whatever_the_clocks_say`.
`a_gateway_takes_no_write_in_the_tick_in_which_it_took_the_key` checks the wait for the first tick.

**The cost.** A gateway that takes the lease waits up to one slot longer before it saves. Version ids no longer tell the time. They are greater than any that an earlier build gave, and such a build still counts in the old way, so the other two cases can recur at a gateway that has not been upgraded, or has gone back.
The order holds while a holder averages under 65,000 writes a second on `production`, and a history lasts under 34 years.
