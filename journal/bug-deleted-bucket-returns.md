# A bucket's deletion and a put into it both succeeded

**Who found it.** An independent review of f3a18aa and an independent check of the promises both found it.

**How it showed.** A put had sent half of its body when its bucket was deleted. Both succeeded, and the bucket was back. Making it again then saved nothing, so it vanished with its last file.

**Cause.** The put checked that the bucket existed before reading its body, and the deletion checked that it was empty before taking its turn. Neither looked at writes in flight.

**Fix.** Both are judged in the transaction that gives the write its serial. A file needs a bucket with no deletion in flight, and a deletion needs one with no files and no write to any of its keys in flight.
A write that meets the other kind in flight waits for it, for up to 20 s and only while its client is there. Making a bucket that lives on only through its files now saves an entry.

**Test.** `test_a_bucket_s_deletion_and_a_put_do_not_both_succeed` in `tests/boto/overtaken.py`, which fails without the fix, and `either_a_bucket_is_deleted_or_a_file_is_saved_in_it` on both databases.

**Cost.** Two more index lookups in each upload's transaction.
