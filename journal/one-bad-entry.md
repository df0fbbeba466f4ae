# One bad entry stopped a whole walk

**How it showed.** One folder that could not be read, such as `lost+found`, or one Latin-1 name made `put` save nothing, and it named only the first.

**The cause.** Transfers already went on past a failure, but the steps before and after them returned at their first error. We went through each command for the same shape:

| command | what stopped the rest |
|---|---|
| `put`, `quote` | Any error in the walk. With `--wait-sealed`, the last checks named only the first file |
| `get` | One damaged receipt failed every file. It now fails only the file that it may be for |
| `renew` | One damaged receipt. With `--days` or `--until`, one overwritten file or one ended sector |
| `audit` | One deletion that could not be recorded. One damaged receipt also stopped it from keeping any file's newer receipt |
| `rm` | Nothing |

Each entry now has an outcome, and one function names all that failed. Skipping with a warning was the other option, but a script would then take a partial save for a whole one. `--exclude` is how a lab says that an entry is meant to stay out.

## Links that lead out of the folder

`put` followed them with a warning, so a link to `~/.ssh` in a data set could publish a private key. Skipping by default would instead leave out data that labs often link in from another disk.
Neither is safe, so such a link is one more entry that fails, until the lab passes `--outside-links follow` or `skip`. A link is judged by where it finally leads, when the walk meets it.

The tests are `folders::put_saves_the_rest_and_names_each_entry_that_it_cannot_unless_that_is_excluded`, `folders::put_saves_nothing_from_outside_its_folder_until_it_is_told_to` and `own_receipts::one_bad_file_does_not_stop_get_or_renew_of_its_folder`.
