# A deposed gateway erased its successor's charges

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A gateway was frozen, and one with another catalogue took the key and charged for an upload. The first woke, and later took the key back. The charge was gone.

**The cause.** On waking it made a statement of usage before it learned that it was deposed. The statement was never written, but the catalogue had marked every serial up to the present time as billed, and that covered the successor's writes.

**The fix.** A statement now covers only up to the greatest serial that its catalogue has recorded. A successor's serials are all greater than that, whatever the clocks say.

**The test** is `a_statement_that_a_deposed_gateway_makes_erases_no_charge_of_its_successor`. The fix costs nothing.
