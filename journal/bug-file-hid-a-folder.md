# A file that was named like a folder hid that folder

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** After `put notes s3://lab/run`, with its slash forgotten, `get`, `audit` and `renew` of `s3://lab/run` covered only that file, and exited 0.

**Cause.** A name was taken for a folder only if no file had it. A key that ended with a slash was also left out, even if it had bytes.

**Fix.** `audit` and `renew` cover both. `get` cannot write both to one path, so it fails and asks for a slash or `--only-file`. Only an empty key that ends with a slash counts as a folder's marker.

**Test.** `own_receipts::a_file_that_is_named_like_a_folder_does_not_hide_it`.

**Cost.** A script that fetches such a file needs `--only-file`.
