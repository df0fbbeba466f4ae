# Object Lock: keeping a version whatever a stolen key does

**The problem.** No key could destroy a version, but any key that could write could hide one, and a full key could switch renewal off. The version then ended with its paid time. On S3 a lock forbids a deletion. Here there is none to forbid, so a lock must compel a payment.

## Paying for it

| option | flaw |
|---|---|
| Renew the sectors until the date at once | It would bind even the gateway. But a 16 KiB file locked for ten years would commit the gateway to 6.7 million credits of sector for 440 of charges ([the arithmetic](renewal.md)), and each locked upload would wait for a transaction |
| Charge the tenant at once, and renew free of charge | A governance lock with a mistyped year could be shortened and not refunded, since usage is a sum of charges that only grows |
| Count locks in the reserve for renewals | The reserve is read outside the write's transaction and cached for a slot, and other files' renewals may spend it |
| **Add the price to the tenant's reserved credit, and charge each renewal from it** | It must be worked out again in a rebuild |

Only the last was built. Every write and renewal already checks `spent + reserved` in its own transaction, so none needed a change.

A legal hold has no date, and so no price. It sets aside one renewal, and goes on into debt. Letting it lapse would let a thief end a held file by spending the balance and waiting. The gateway's operator bears that risk, and can remove the hold.

## Keeping it apart from ordinary renewal

A lock matters to renewal only while it outlasts the version's paid time. For just that long, the version's due is filed under the negative of its bucket's id, where no listing, setting or balance reaches it.
The first plan had a job that released locks by the clock. It would have left a listed file unrenewed if its lock ended just before its paid time, and a wrong clock would have released everything. Now the date becomes a window when the lock is set, and nothing releases it.

## Surviving a rebuild

A lock comes in its file's entry, so a locked upload is still one write. A later change is a small entry, ordered and saved again as tags are. Changes to one lock take turns, since each is judged against the last.

That was not enough in three cases.

- **A lock's entry can end while its version lasts,** if no gateway runs for a quarter of a term. So each renewal of a locked version repeats the lock, and [a renewal's entry outlasts what it pays for](renewal.md#exactly-one-charge).
- **A rebuild took paid time as proof that a file was not deleted,** since hidden files were never renewed. A locked one is, so after its tombstone had ended it would have been listed again. Each renewal now says whether the version was listed, and only those that were count as proof.
- **The entries that paid for a lock end too,** so a rebuild would take an old lock for unpaid. One whose window has passed is settled without a charge.

**A removal can end too.** If no gateway saved it again, and someone renewed the entry that set the lock, a rebuild showed the lock as if it had never been removed. That lost nothing, but it was a wrong answer, as `nor_a_legal_hold_whose_removal_has_ended` showed.
Dropping every such lock could let a held file end, and repeating removals in renewals would not help, since no gateway runs. So these locks are [doubted as tags are](bug-tombstone-ended-unseen.md), but stay in force. A compliance lock cannot be removed, and is not doubted.

**What failed.** Entries can be recorded in any order, and a test of all 120 orders of one history passed. But its file came with a lock. A file that was recorded first and locked later, the commonest case, was never tied to its lock, and set nothing aside. The boto3 test of the price caught that.

## Measurements

Files of 100 bytes, to four nodes with a one-round seal and SQLite, from a test build. Everything shared four cores of an overloaded machine, so the latencies mean little. The locked bucket had a default of ten years.

| | no lock | locked |
|---|---|---|
| 10 files, one at a time: median receipt | 43 ms | 44 ms |
| files 1 to 10,000, 256 at a time: the gateway's CPU time a file | 1.95 ms | 2.33 ms |
| files 10,001 to 20,000 | 2.33 ms | 2.16 ms |

The difference is within the noise. The run was meant to reach 100,000 files, and was stopped early to free the machine.

`crates/catalogue/examples/locks.rs` times the catalogue alone. These are microseconds a file, from one run of a test build on one shared core, with the database in memory:

| | files | record, no lock | record, locked | lock later | list | renew |
|---|---|---|---|---|---|---|
| SQLite | 10 | 187 | 212 | 255 | 9 | 121 |
| | 10,000 | 94 | 106 | 810 | 5 | 140 |
| | 100,000 | 143 | 155 | 454 | under 1 | 42 |
| PostgreSQL | 10 | 1,418 | 1,650 | 2,006 | 76 | 934 |
| | 10,000 | 236 | 387 | 3,186 | 2 | 392 |

PostgreSQL's 100,000 did not finish within the six minutes that the whole run had. At the rates above it needs nearly eight. Locking a saved file is the slow step, since those entries are recorded one at a time, and uploads in groups.

Every upload now reads its bucket's settings, and every signed read looks up its lock. That is one query each, whose cost against the previous release was not measured. A put makes it alongside the check of its credit.

ceph's cases are in [the clients' guide](../docs/guides/clients.md#cephs-s3-tests).
