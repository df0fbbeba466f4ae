# The end of a term

**The problem.** A gateway listed a file for ever, so a stock client's `sync` skipped one that was gone. The catalogue cannot know when a file ends: a stranger may renew any of its sectors, and tells nobody.

| option | flaw |
|---|---|
| hide a file when its receipt's term is over | hides every file that was renewed |
| filter each listing by a table of ended sectors | a random read for each name, and a listing wades through years of ended ones |
| a table from sectors to files, swept as sectors end | a row for each sector of each file, and filling it means decoding every claim first |
| sweep only | 150,000 files end with each `production` window. Until the sweep gets to them, or after a long stop, answers are wrong |
| **keep with each version a window until which it is sure to last; sweep by that, and have a read ask first about any that has reached it** | a column and an index |

Renewing only ever moves an end later, so the noted window is always safe, and nobody need watch for renewals. When it comes, the gateway asks the ledger about the version's sectors, and either
notes the earliest of their ends or forgets the version. A listing reads the window from the row that it reads anyway, and asks nothing unless a name on its page is in its last window or past it.
Going by the last window, and not the one after, lets the gateway's idea of the time be [a few slots old](stale-answers.md) and the answer still exact.

**An ended file must go on hiding older ones,** which may have been renewed. While there are any it stays as a deletion, and is looked at again a term later. Otherwise its rows go, claim and all,
so the catalogue stops growing after the first term.

An older catalogue starts with every window at zero, and the sweep fills them in. That step rebuilds PostgreSQL's index of versions in one statement, which must take under 30 s; a larger one should be emptied and rebuilt.

**`put` had the same hole from the other side:** after an upload it took any true receipt for those bytes. It now reads the ledger's time before it sends anything, and wants all but a hundredth of a term from then.
The slack is for a retry that joins an earlier save.

**Left.** An empty bucket whose making has ended is lost in a rebuild. [Renewal](renewal.md) has since mended that.
