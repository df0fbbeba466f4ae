# Renewing from a tenant's credit

**The problem.** A file vanished after two years even if its lab had credit. The ledger renews whole sectors and knows no files, a sector mixes tenants, and the bytes must not be sent or sealed again.

On `production` a sector holds 256 MiB and costs 840,960 credits a year. A 16 KiB file's share of that is 55 credits. Unless they say otherwise, figures here are arithmetic on that profile.

## Who pays for neighbours who have left

| option | the last 16 KiB file in a sector pays, each year | flaw |
|---|---|---|
| the survivors split the sector's price | 840,960 | That is 15,000 times its share. No forecast holds, and the bill shows when strangers delete files |
| each tenant has sectors of its own | up to 840,960, for its own deleted files | Every tenant that writes seldom pays for a 16 MiB segment and a 20,000-credit opening at each write, and batches are no longer shared. It is also a new write path |
| each file is saved again, as `renew` does | 55 | Every byte is sent and sealed again each term: for 10 PB that is 160 MB/s for ever, on each of three replicas. Every receipt dies with its sector |
| move the survivors out of sparse sectors | 55 | The same for the files that move. A lab's own receipt is all that it trusts, and would stop reading its file without the lab having done anything |
| the ledger drops single segments | 55, and the gateway 52,560 | A sector's root, its replicas' commitments, challenges and repair all assume a prefix of segments |
| **the tenant pays for its own listed bytes, and the gateway for the sector** | 55, and the gateway 840,960 | The gateway bears the dead space in any sector that still has one paying file |

We took the last. A tenant's price never depends on anyone else, so its forecast is exact, and its receipts go on working. A sector ends as soon as nobody pays for anything in it.

**The cost has moved to the gateway, and has not gone.** If a sector holds equal shares of *k* data sets, and each is kept with probability *p*, the gateway pays (1 − (1 − *p*)^*k*) / *p* for each credit that it charges:

| kept | *k* = 1 | *k* = 3 | *k* = 10 |
|---|---|---|---|
| 90% | 1 | 1.11 | 1.11 |
| 50% | 1 | 1.75 | 2.00 |
| 10% | 1 | 2.71 | 6.51 |

An archive keeps most of what it saves, so we expect the first row. A tenant that drops one small file into every sector and deletes nothing gets the worst case as its neighbours leave. `least_billed_bytes` applies to renewals too, and at two segments bounds that
at eight to one. Two counters show the real ratio. If it proves high, dropping segments in the ledger is the next step, since it alone keeps receipts valid.

**Counted on a devnet.** A test checks that a sector with only deleted files is not renewed. But the ledger is still paid for a dead segment in a sector that has a live one. To see how much that is, we uploaded two equal data sets, and counted
from their receipts what keeping only the first would renew. Segments were 1 MiB, in sectors of 16 (the first row) or 24. Each row is one small run, before large files had batches of their own, and counts only segments that hold one of the two sets.

| the two sets | kept | segments renewed | of which have a live byte | paid for each credit charged | if the ledger could drop segments |
|---|---|---|---|---|---|
| 4 MiB files, one set after the other | 64 MiB | 94 | 78 | 1.47 | 1.22 |
| 4 MiB files, at the same time | 32 MiB | 60 | 35 | 1.88 | 1.09 |
| 64 KiB files, at the same time | 16 MiB | 35 | 35 | 2.19 | 2.19 |

So dropping segments would recover most of the loss for large files, and none for small ones, which only sealing again can free. It is not built. A replica's commitment, its sweep, its pay, its collateral and its repair would each need a set of live segments in place of a count.

## Exactly one charge

A charge in the catalogue alone would be lost by a rebuild, and a sector's end cannot say who paid for it. So a file's entry says until when its upload paid, and a renewal is an entry too, with its charge and, for up to 1,024 files, the window until which each is now paid.
It takes about 12 bytes a file. It reserves its price with an intent, as an upload does, and so inherits what uploads have: one serial, settlement after a gateway dies, and the usage statement. A bucket has one renewal in flight at a time, and none while the catalogue has a gap.

The sectors are renewed before the entry is saved. `Renew` names a window and not a length, so repeating it is free. In the other order a crash, or a gateway without credit on the ledger, would leave a tenant charged for nothing.

An entry lasts one term. So the lead (a quarter of a term), the step (a half) and the grace period (an eighth) must add up to less than that, and nothing is owed for time before the grace period. A rebuild that no longer finds a renewal then charges just what it would have. A test checks that for 3,000 lengths of term.
A step of a whole term would not fit, and would also charge a lab for up to two and a half years of a file that it deletes the next day.

## What else a rebuild needs

Renewing a sector for the sake of a 100-byte entry would cost 840,960 credits a year. So such entries are saved again instead, under their own serials. Deletions, tags and settings were already. A bucket's making or deletion now is too, for good, which closes the gap that [the end of a term](the-end-of-a-term.md) left.

## The reserve

An instrument's key could spend the credit that another bucket's renewal needed the next day. Now a write may spend only what is left above the price of keeping every file for one more year. That is the sum at which the warning starts, so no upload can cause the warning.
Reserving only for files that are due would leave a lab nine months to find money, and a year is a budget cycle. Reserving by key, with quotas, would need a second account to survive rebuilds.

The sum reads up to 900 rows for each bucket, so a gateway reuses it for a slot to allow writes, and reads it again before it refuses one. While a renewal is in flight its price counts twice, which can refuse a write for those seconds.

## After a restore of the ledger

The catalogue said that a file was paid for a year beyond its sector's end, so it was not due until after it had ended. The ledger's tick already tells its history, and the catalogue now keeps the last one that it saw.

| option | verdict |
|---|---|
| Tell the operator to rebuild, as we did | It charges twice, loses the receipts of later files, and fails silently if forgotten |
| Check every sector's end in every window | 37 million questions each half hour, for an event that should never happen |
| **Check every version once for each new history** | Chosen. Its place is kept in the catalogue |

Dates are corrected first, since the restore may have taken the gateway's credit too. The entries that charged are saved again last, since a rebuild that found one before its sectors were renewed would have the old fault.
The check has been run on a handful of files. It asks the ledger once for each sector in each 256 versions, and later dates show until it reaches them. A catalogue that is rebuilt on a restored ledger repeats it needlessly.

## Scale

Each window costs one seek for each bucket, and then work only for files that are due. Five billion files are 285,000 a window, or 280 entries. 10 PB are 37 million sectors, or 1.2 transactions a second. Neither rate has been run.

Paid time is rounded up to a 730th of a term, which is a day. Files that were saved together then need one transaction for each sector, and a bucket's forecast reads at most about 900 sums and no file.
An upload writes two more rows for this. Files that cannot be paid for are marked once, and then only the first 1,024 of a bucket are looked at in each window.

## Left

- A file is charged for even if all its replicas are lost, since its nodes may return. A copy that shares its source's pieces is charged in full from its first renewal.
- Nothing sends mail. A lab that uses only stock clients sees dates, but its warning must come from the gateway's operator, who has an alert.
