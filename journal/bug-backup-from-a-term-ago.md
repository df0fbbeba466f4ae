# A backup from over a term ago served deleted files

**Found by** the project's own review of [an earlier fix](bug-tombstone-ended-unseen.md).

**How it showed.** A catalogue and its usage file were put back together. A file had been deleted since, somebody had renewed its sector, and the deletion's sector had ended. The gateway served the file.

**The cause.** A start worked out doubts only if something showed the catalogue to be old: a later usage file, or a sector that it did not know. Both were gone.

**The fix.** The catalogue notes each window in which it is in service under a confirmed lease. A start that comes a term or more after the last works out doubts as a rebuild does, unless its witness shows the catalogue to be intact. No shorter absence can hide a sector, since each lasts a term.

Going by the usage file's dates alone was rejected. They pass after a quarter of a term, or at once if the file is missing, so sound catalogues would be doubted. The lease on the ledger tells nothing, since the run that was backed up may have gone on under it.

**Tested by** `a_catalogue_and_a_usage_file_from_before_a_deletion_that_has_ended_doubt_the_file` and `a_catalogue_that_has_served_within_a_term_doubts_nothing_without_its_usage_file`, in `objects`.

**The cost.** A gateway that really was off for a whole term, two years on `production`, now has those doubts too. Each window takes one more small write.
