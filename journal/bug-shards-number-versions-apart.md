# `put` at a new shard can fail for a file that was just saved at the old

**This bug is open. Found by** a model, from a test that failed now and then.

**How it shows.** A lab keeps one folder of receipts for two shards, with `--tenant`. It saves a file at one, and within a window saves it at the other. The second `put` can fail, and say that the lab has a later receipt or that one version was given to two files. The file is saved, but its receipt is not kept.

**The cause.** A gateway moves its version numbers up to the ledger's time when it starts, and then once in a window. So two shards' numbers can be out of order or equal for that long, and a folder of receipts orders a file's versions by them.

**Why it is not fixed.** A folder that took the lower number would still restore the old shard's bytes, so it needs an order of its own, which changes its stored format. A folder of receipts for each shard avoids the bug.

**The test** is `a_file_is_saved_at_a_new_shard_just_after_the_old`, which is expected to fail.
