# Rows that a gateway of release 0.2 would misread

**Found by** the project's own review, before any release had them.

**How it showed.** It was found by reading. Three facts were kept under the schema of release 0.2, as rows of `gaps` and `undone_files` with negative numbers. A gateway of that release, on the same catalogue, would take such a row for a gap. It would then write no usage file and charge for no renewal. It would also serve the files that the row put in doubt.

**The cause.** The rows were a way to avoid a migration, so nothing kept the old gateways out.

**The fix.** Schema 26 has those facts as columns of `head`. The migration fences the older gateways, which then refuse the catalogue. Like [the one before it](catalogue-schema.md), it waits until the ledger's rules have changed, so an upgrade can be abandoned until then.

New columns under the old number were rejected. An old gateway would run beside them, ignore the doubt, and leave files unrenewed behind the review.

**Tested by** `a_catalogue_of_release_0_2_is_served_as_it_is_and_then_migrated_whole`, in `catalogue`, on both databases, and by the stored networks of that release in `upgrades`.

**The cost.** The gateways of one catalogue must be upgraded together. SQLite reads the whole catalogue twice for its tally.
