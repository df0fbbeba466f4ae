# Monthly statements

**The problem.** The catalogue had one total for each tenant, so a lab could not pass costs on to its grants.

| where the figures come from | why, or why not |
|---|---|
| The entries, summed when a statement is asked for | It reads every file's record, and an entry is forgotten when its term ends, so old months would shrink |
| The access log | It has no prices, and drops lines |
| **A row for each tenant, month and bucket** | Chosen. It changes in the transaction that charges, once for each bucket in a group of writes. The month is the entry's own date, so a rebuild puts a charge where it was |

The rows are saved and restored with the totals, in the usage file. That file is made inside a write transaction, and reading years of rows there would hold up receipts. So they are read beforehand, and only those that have changed of late are read inside it.

**Charges from before.** They are the total less the rows, and are shown apart. The migration could have itemised the entries that still exist, but each old month would then have looked complete when it might not be.

**Money.** A price in the gateway's configuration could differ between gateways, and changing it would rewrite statements that had been paid. So prices are in the tenants' file, each from a month on. They are decimal strings, and the arithmetic is in integers.
Rounding each row can lose a whole bill of small buckets, so the running total is rounded, and each row is the difference.

**Names in a spreadsheet.** Valid names include `1e5`, `007`, `mar-1` and, for a lab, `-a1`. Quotes do not keep them text: Gnumeric 1.12 read the first three, quoted, as 100000, 7 and a date. `="007"` does, but then every other reader of the CSV gets a formula, and a leading apostrophe shows. So every bucket is written as `s3://NAME`, and every lab as `lab:NAME`. Gnumeric read all of those as text. Excel was not tried.
