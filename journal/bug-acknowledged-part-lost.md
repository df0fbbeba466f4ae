# An acknowledged, listed part was gone

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** One part number was sent three times at once, twice with the same bytes. In a third of such uploads, the completion got `InvalidPart` for the part that ListParts showed.

**Cause.** A part's file was named by its number and its hash. A request that had replaced those bytes removed that file, just after another had written the same bytes there again.

**Fix.** Each sending has a file of its own, with a random suffix that its row in the catalogue records. The transaction that replaces a row says which file to remove, and no other row can name that file. This needs no lock, so it holds between gateways, and a frozen one blocks nobody.
A completion looks a part's file up when it pins it, and again if the same bytes have been resent meanwhile. While it is in flight, other bytes cannot replace those of its parts that are saved ahead, which it does not pin.

**Test.** `test_the_part_that_is_listed_is_there_however_its_sendings_raced` in `tests/boto/parts.py` races a hundred uploads, and fails without the fix.

**Cost.** The catalogue's schema has a new version, which an earlier release will not open. Parts that were in the spool keep their names. A completion reads each part's row once more.
