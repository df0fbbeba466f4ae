# A copy of the tenants' folder was let in if rsync kept it fresh

**Found by** a model, by reading [an earlier fix](bug-gateway-took-another-folder-for-the-shared-one.md).

**How it showed.** A gateway on a copy was refused at its start, and served after the next refresh. A key that was revoked would then have worked there until the one after.

**The cause.** A newcomer went on reporting whatever id it read, since another newcomer may overwrite its own. The refresh brought it the others' id.

**The fix.** The file holds the ids of the last sixteen starts. Until it has caught up, a gateway puts its own back whenever that is missing, so it matches only a gateway that has read its id.

**The test** is `so_is_one_whose_copy_of_the_tenants_folder_is_kept_fresh`.

**The cost.** The two files grow to 256 bytes. Gateways that start at the same moment may take a quarter of a second longer to match.

**What it does not cover.** Folders that are copied in both directions can pass for one.
