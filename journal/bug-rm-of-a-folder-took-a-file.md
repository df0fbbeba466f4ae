# `rm -r` of a folder also deleted the file of the same name

**Who found it.** An independent check named it as a suspicion, and the test below confirmed it.

**How it showed.** A bucket had the file `run` and the folder `run/`. `rm -r s3://lab/run` deleted both.

**The cause.** `rm` used the listing that `audit` uses, which [covers both on purpose](bug-file-hid-a-folder.md).

**The fix.** With `-r` it deletes only what is in the folder. If there is only the file it fails, since otherwise running the command a second time would delete that.

**The test** is `folders::rm_of_a_folder_leaves_the_file_of_the_same_name_however_often_it_is_run`. It fails without the fix.

**The cost.** A script that deletes a single file with `rm -r` must leave out the `-r`.

We also looked for names that a URL would turn into another's, such as `a/./b`, `c/../a/b` and `a//b`, and found none. The first two are refused, and the last is kept as it is. `folders::no_name_is_taken_for_the_one_that_a_url_would_make_of_it` now holds that.
