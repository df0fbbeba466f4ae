# A rebuild showed a file whose tombstone had ended

**The problem.** Anyone may renew the sector of a deleted file. A gateway saves the tombstone again a quarter of a term before it ends. If none ran in that time, and the catalogue was then lost, a rebuild found the file and nothing above it, and served it. The guide said so, and `endings::a_rebuild_gives_an_error_for_a_file_whose_deletion_may_have_ended` now covers it.

**What a rebuild can know.** A tombstone lasts a term, and a hidden file is never renewed by its gateway. So a file whose tombstone has ended is past its paid time, which its own entries show. Every other file is certain. A file that is past its paid time may be live, as when its lab renews it directly, and is certain too if the tombstones are known to have been kept.

| option | why not, or why |
|---|---|
| Renewing a sector also renews the sectors that hide it | The ledger would have to know of names |
| Hide every file that is past its paid time | A 404 for a live file is a wrong answer too |
| Treat the doubt as an unread sector | It reuses the gaps, but every older name would give 503, and not only the few in doubt |
| Save the tombstones' date on the network, as an entry | An idle gateway would pay for a segment each time, for ever, and entries would have a new kind |
| **Keep that date in the usage file** | Chosen. A rebuild already starts from that file, and a missing or old one errs only towards an error |

The doubt is written to the same file before anything is read, so a crash or a second rebuild keeps it. A doubted file is not charged for, so its paid time goes on marking it.

**The first version lost data.** It did not renew a doubted file at all. In an independent check, a sector was dark for over a term, so that nothing could be charged or recorded, and the catalogue was then wiped. The rebuild doubted all 11 live files, and they ended half a term later. The gateway now keeps a doubted file's sectors at its own cost, until the tenant copies or deletes it. `a_file_in_doubt_is_kept_after_its_sectors_would_have_ended` holds that, and fails without the fix.
The doubt was needless there, since the gateway had kept every sector throughout. That had [a cause of its own](bug-needless-doubts.md).

## Buckets, settings and tags

A bucket's deletion, its settings and a file's tags could be outlived in the same way, so a closed bucket could reopen. Three tests in `endings` showed it, from `a_rebuild_does_not_reopen_a_bucket_whose_closing_has_ended` on. These entries have no paid time to judge them by.

| option | why not, or why |
|---|---|
| Mark the entries whose last copy is over a term old | A marked entry could not be saved again, or the next rebuild would take it for recent. It would end, and what the tenant had set would be gone |
| Doubt the serials from over a term ago | A serial counts from when its gateway took the key, so it is no measure of age |
| **Doubt every serial from before the rebuild** | Chosen. It is one number. An entry that is saved again keeps its serial, so the jobs that refresh entries need not know of the doubt, and a tenant's new write lifts it |

The number is in both the usage file and the catalogue, and each restores it to the other. Doubted settings are treated as the defaults, which grant nothing and stop no renewal. A change starts from those defaults, since one entry holds all the settings, and a new CORS rule would otherwise confirm an old policy.

The tombstones' date could not be the trigger, since it leaves out settings and tags, which may end sooner. They have a date of their own, so that a late refresh of tags casts no doubt on files. That date also counts the renewal of their sectors while nothing can be saved.

## What remains

- Such a rebuild doubts even settings and tags that were changed the day before. A narrower rule is possible: if each new copy said when it was saved, only those with no copy from the last term would be in doubt.
- Settings or tags that have ended, with nothing older under them, leave the defaults or no tags, and no error. To doubt those would refuse every plain copy of an older file.
- A doubted bucket still takes writes, lists its versions and is on the lab's page.

A catalogue and its usage file that are put back together have [a page of their own](bug-backup-from-a-term-ago.md).
