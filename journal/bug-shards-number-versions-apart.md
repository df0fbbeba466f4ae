# `put` at a new shard failed for a file that was just saved at the old

**Who found it.** A model, from a test that failed now and then.

**How it showed.** A lab kept one folder of receipts for two shards, with `--tenant`. It saved a file at one, and within a window saved it at the other. The second `put` could fail, and say that the lab had a later receipt or that one version was given to two files. The file was saved, but its receipt was not kept.

**The cause.** A gateway moves its version numbers up to the ledger's time when it starts, and then once in a window. So two shards' numbers can be out of order or equal for that long, and the folder both named and ordered a file's receipts by them.

| option | why not |
|---|---|
| Refuse a second shard in one folder | Labs that have moved have such folders, and audits must still cover the old shard's files |
| A subfolder for each gateway | `get RECEIPTS/BUCKET` and every backup script go by the present paths |
| Only stop comparing two shards' numbers | A restore must still choose one version, and would give the old shard's bytes |
| Mark the old shard's receipt as superseded | A [trial copy](bug-trial-copy.md) would then drop the live file from audits and restores |
| Order by the receipts' times on disk | A copy of the folder loses them |

**The fix** has two parts. A receipt from another shard than the folder's own has the start of its gateway's key in its name, so equal numbers cannot collide. And the folder orders shards by a rank of its own, which is a Lamport clock: it is the version, unless the lab accepts a receipt whose version is not above another shard's ranks. Then a `.rank` mark holds the next number. Everything else compares versions only within a shard.

A folder of an earlier release has no such mark, so it keeps its order, and its receipts stay under their names.

**The cost.** An earlier release reads the new names but not the ranks, so it can restore the old shard's bytes from a folder that has one. Two commands that run at once at two shards are still ordered by the shards' numbers.

**The tests** are `a_file_is_saved_at_a_new_shard_just_after_the_old` and those in `tests/network/shared_receipts.rs`.
