# Funded files ended while the tenants' file was missing

**Who found it.** An independent tester, a model.

**How it showed.** With `tenants_file` moved away, the gateway said that it was ready, told labs that their keys did not exist, and let their files end.

**The cause.** An absent file meant no tenants, and an unknown tenant had no credit.

**The fix.** No tenant is ever removed, so a file that lacks the owner of a bucket is missing or old. Its renewals now fail as they do when the file cannot be read, and its sectors are kept meanwhile. That holds after a restart, and for a file from an old backup. A gateway that has seen the file also answers 503 once it is gone, and `/_ready` fails whenever the file cannot be read.

**The test** is `no_file_ends_while_the_tenants_file_is_missing`.

**The cost.** An operator who has deleted a tenant from the file by hand pays for its files, until it is added again with no credit. A gateway that starts with no file still takes every key for unknown, as a new one must.
