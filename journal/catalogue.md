# The catalogue, and how it knows that it is behind

**The problem.** A gateway holds up to five billion names. It may come back with no disk, or with last
week's, and must then never say that a saved file is missing or serve an overwritten one. A disk that
was rolled back looks exactly like one that was not.

## An index, and nothing more

Everything in the catalogue follows from receipts: buckets and deletions are entries too, and each entry
carries its own charge and the upload that it completed. Recording is idempotent and commutative, which a
property test checks against a model. So a rebuild is the ordinary write path, run again. The price is
that deleting a key or making a bucket takes as long as a save. Acknowledging those early would let a lost
disk undo them.

A bucket exists if its last entry made it **or it shows a file**. We first meant to lock a bucket against
uploads while it was being deleted. The rule needs no lock, holds in any order of recording, and also covers
a bucket whose own entry's term ends before its files' terms do.

## Telling that it is behind

| option | an ordinary restart costs | flaw |
|---|---|---|
| rebuild if the disk is empty | nothing | misses an old disk, and saves that landed during the crash |
| rebuild every time | every segment's directory | days at full size |
| keep a counter on the ledger | one question | says that something is missing, not what; a transaction for each save |
| read back all new segments on a timer | one period's segments | reads everything once more, and passes entries whose pieces are not saved yet |
| **a bookmark of sectors and lengths** | two questions for each open sector, and one period's segments | none found |

The bookmark is the first sector not yet seen, and the length of each that was open. It moves without
reading anything: note what the ledger has, wait for the saves that had begun, write the note down. Since it
lives in the catalogue, an old disk has an old bookmark, and a crash, a rollback and a loss are one case.

Three things were wrong with the first draft:

- An append from before the crash could be saved after the catch-up, and the bookmark would then pass it. The
  gateway now closes its old sectors first. That wastes their unused room at each restart.
- Sectors are placed out of order, and the ledger listed only placed ones, so the bookmark could pass one for
  good. It now lists those that are being placed too.
- f+1 equal answers can be one liar and one verifier that lags. At start the listing takes 2f+1, which must
  include an honest verifier that signed any receipt we gave out.

**If a sector cannot be read at start, the gateway answers nothing.** Any key may have a newer version in it, so
no read is known to be right. Serving what we have would be more available, and sometimes wrong. After an
ordinary crash only the last few seconds' sectors matter. `lost_sectors` is the operator's way out.

Planting a bug that skipped the sectors in the bookmark showed that the first test of an old disk never had one grow. A second now does.

An intact catalogue no longer waits for this to serve reads, if it can [prove that it is intact](sharing-a-catalogue.md#reading-before-catching-up).

## Layout

Listings walk narrow rows keyed by bucket, key and age, with one seek for each folder. Live keys have a table of
their own, so that a million deletions slow no listing. A test fails if a listing's plan scans or sorts. Claims are
appended in serial order in another table, and certificates are kept once: 2,000 files shared 12.

A 16 KiB file's claim averages 2,258 bytes, so with SQLite's usual pages most took a page each:

| page | bytes a file |
|---|---|
| 4 KiB | 3,639 |
| **8 KiB** | 2,826 |
| 16 KiB | 2,712 |

That is the catalogue of `RIG_KEEP=1 cargo xtask crowd --nodes 6 --regions 3 --uploads 2000`, after `PRAGMA
page_size` and `VACUUM`. Larger pages only make each commit write more. Five billion files would take 14 TB.

## Figures

`cargo xtask crowd --nodes 12 --regions 4`, built in the dev profile, on a machine at load 60 to 100:

| 10,000 uploads of 16 KiB, all waiting at once | |
|---|---|
| the gateway's peak memory | 919 MiB |
| from a crash until ready | 4.0 s |
| from an empty disk until ready, no file lost | 3.7 s |

The crash came straight after the last receipts, so it too had segments to read back. Both times include opening new sectors.

## Left to do

No rebuild has run at more than 10,000 names. One that is interrupted starts again, and holds its list of sectors in
memory. Every GET and HEAD decodes the whole claim, which is tens of
megabytes for a file of a terabyte.
