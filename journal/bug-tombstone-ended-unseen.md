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

The doubt is written to the same file before anything is read, so a crash or a second rebuild keeps it. A doubted file is not renewed, so its paid time goes on marking it.

**What remains.** A bucket's deletion, its settings and a file's tags can be outlived in the same way, and have no paid time to judge them by, so a closed bucket can reopen. Three tests in `endings` are expected to fail, from `a_rebuild_does_not_reopen_a_bucket_whose_closing_has_ended` on. The same rule would have to doubt every bucket and every file's tags that are over a term old, whenever the usage file is missing. That needs a way for a tenant to confirm them, which is not built. A narrower rule is possible, since these entries are saved again anyway: if each new copy said when it was saved, only those with no copy from the last term would be in doubt. And if a catalogue and its usage file are put back together, from over a term ago, and every later sector has ended, that looks exactly like a gateway that was down.
