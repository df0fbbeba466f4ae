# One schema for the catalogue, and one migration

**The problem.** The catalogue's schema was 24 steps, and a gateway took a catalogue at any of them. It added its tally or its row counts to whatever it found, so a torn copy or a partial dump from before those checks was blessed as whole. A catalogue from before the table `copies` never learned of a file's second copy. Three tests that were expected to fail showed this.

**The decision.** There is one schema, and one migration, from b1aef5fb's. Anything older, uncounted or newer is refused, and left as it is. The migration only drops the five tables and five columns that served a ledger which rolled back.

## When to migrate

| option | why not, or why |
|---|---|
| On opening the catalogue | A devnet that is killed before its ledger migrates could not go back to b1aef5fb. Nor could the gateway tell that a copy is from before a restore, which takes the ledger's time |
| Only once no gateway of b1aef5fb is left | A rolling upgrade would have no pause, but every later release would have to write both schemas, and a catalogue that needs a rebuild could wait for ever |
| **Once the ledger has answered, fencing the old gateways** | Chosen. It costs what a restart of the database costs |

## Telling that an earlier build wrote it

No row records that, and the genesis has no version. Rebuilding every catalogue would stop each gateway for a rebuild, and one unreadable sector would then make every older name give 503. So the gateway looks at how the database was made.

- In SQLite a table's first page never moves. b1aef5fb makes all its tables before any row, so its last table always begins on the same page. This misses a catalogue that had only a few entries when it was upgraded, too few to take a page more.
- In PostgreSQL, b1aef5fb makes `row_counts` in the same transaction as the other tables, unless it finds them there. A dump loses this evidence, so the guide tells that operator to rebuild by hand. Treating every restored dump as suspect would rebuild sound catalogues.

The rebuild empties every table that the network can fill again, and keeps the lease and the unfinished uploads. Reading all sectors again over the old rows would have been gentler, but recording skips a claim that it has, so it would not mend a torn copy.

## What stays for stored data

A network that was once restored has ticks with an offset, from which serials are counted. It can have a segment with two certificates, a copy that was cut out of its sector, and a certificate that shows a renewal which was undone. The gateway still reads each of these, and none needs the ledger's histories.
