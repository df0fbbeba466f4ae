# `put` and `get` followed a link that appeared while they ran

**Who found it.** A review by a model. The guide warned of it for `get`.

**How it showed.** The tests put a link in the place of a folder while the command waits for the gateway. `put` then saved a private file from outside its folder, and `get` wrote outside its destination. For a nightly job the gap lasts as long as the upload.

**The cause.** Both checked a path once, and opened it by name later.

**The fix.** `crates/client/src/s3/folder.rs` opens a path one name at a time, and follows no link. `put` resolves the path at each read, requires it to be within the folder, and opens the result in that way. `get` keeps the draft's folder open, and makes, renames and deletes the draft through that descriptor. It refuses a draft that has a second hard link. `openat2` would do the walk in one call, but needs Linux 5.6.

**The tests** are `get_follows_no_link_that_appears_while_it_runs` and `put_follows_no_link_out_of_its_folder_that_appears_after_its_walk`.

**The cost.** A few system calls for each name in a path, which were not timed. A download holds one more descriptor, so a limit on open files allows a fifth fewer transfers at once. The path that the user names is still trusted.
