# A catalogue that was copied while its gateway ran was served as whole

**Who found it.** Two independent testers, each alone.

**How it showed.** The guide told operators to keep a copy of the catalogue, and did not say how to take one. The tester copied `catalogue.sqlite*` over five seconds while the gateway took five uploads a second, and later started a gateway on the copy.
It caught up, called itself ready, and gave old versions and false 404s for up to 93 of 1,000 keys. That happened with 3 copies of 12. Three more never became ready, and gave no advice.

**The cause.** SQLite moved its log into the file during the copy, so the copy had pages of two ages. Each page's checksum was good. The bookmark came from the later age, so catching up passed over what the older pages lacked.

**The fix.** Triggers keep the sum of the hashes of all rows in one row, in the transaction that changes them. A note beside the catalogue has the file's inode and the time of its last change, which no copy or restore preserves. It also has the last sum, which shows a log that was replaced or cut short.
If the file does not match the note, the gateway runs SQLite's integrity check and adds up the rows before it uses any. It refuses a catalogue that fails, and says to put back another copy or let it be rebuilt.
With the ledger lost, a torn copy may have the only keys to some files, so `read_only` with `serve_incomplete_after_s = 0` still serves it. The guide now says how to take a copy.

**The tests.** `a_copy_with_pages_of_different_ages_is_refused_or_is_right` puts back each changed page, and each run of pages from the start of the file. `a_wrong_tally_is_found_in_a_copy_only_and_outlasts_an_unchecked_upgrade` covers the note and upgrades, and `a_log_that_is_cut_short_does_not_put_old_pages_over_a_newer_file` the log.
A third tester found that the first fix kept those two settings from opening an earlier build's catalogue with a rotten page. The sum is now begun only after a check, as `a_rotten_catalogue_from_before_the_tally_can_be_opened_unchecked` shows.

**The cost.** Each changed row is hashed, and each commit writes one more page. A start reads the whole catalogue after a copy, after an upgrade that changes the schema, and sometimes after a crash or while another gateway is writing to the same file.
We have not timed that on a large catalogue, where it will take at least as long as reading the file. Earlier builds refuse the new schema. PostgreSQL is unchanged.

## What remains

A torn copy that an earlier build wrote has no sum, and gets only the integrity check, which it can pass. Nothing in it tells it from a catalogue that is upgraded in place.
Rebuilding every such catalogue would mend it, but would end every unfinished upload and stop service at each upgrade, and cannot be done when the ledger is lost, which is when a copy is needed.
`a_torn_copy_from_before_the_tally_is_refused` showed it, and passes now that such a catalogue is refused.
