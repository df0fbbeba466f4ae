# Leads that were left after the last fixes

Independent testers, all models, reported these on efdfd516 and 85f0a966. None was reproduced or refuted, unless the row says so.

| lead | evidence |
|---|---|
| A rebuild renews nothing while it runs | With a term of 96 s and three networks on three cores, a rebuild took a quarter of a term, and 34 reads of confirmed files then got 404. On `production` a quarter of a term is weeks |
| A gateway was unready for over 80 s with an unclosed lane | Seen once, on crowded cores, and its logs were lost. Two more runs were ready in 17 s and 43 s |
| A restarted lone gateway refused reads for 50 s in a halt, while one of two remaining verifiers lagged | Seen on both commits |
| A failed batch is barred from every node that has spoilt lanes, so after a fault of all nodes it may wait until its seal | By reading `resend` in `flights.rs` |
| A busy node that has spoilt three lanes may be shunned after 10 s, which would cost sectors their third region | By reading `shunned.rs` |
| With `lost_sectors` set, a reboot may put older files in doubt although the catalogue has the copy | By reading `read_back.rs` |
| Clients of release 0.2 do not list a node that was taken back among the members | By reading |
| A key's folder that is copied with its `.mounts.json` to a machine with other mounts stops a new gateway, with a clear message | By reading |
| A `spool` that is a mount point of its own is not told from its bare folder | By reading |
| After a restart with `tenants_file` missing, `/_ready` gives 200 and labs get 403. Their files are kept | Seen |
| Nodes put released segments in the trash, and the ledger later wants them again | Seen in logs with no fault. They are probably batches that were never saved |
| `mc mv` exits with 0 if it may not remove its sources, `rclone touch` rewrites a user's own `mode` of five digits, and `get … new/.` fails | Each seen once |
| Five tests of `keeping` failed with nine networks on four cores | Their logs show too few verifiers answering, and timeouts. Starvation is likely, but was not shown |

These were reported on b08ed0a3, also by models.

| lead | evidence |
|---|---|
| `fail_stalled_check` records no unshown seal, so that node might redeem its copy without showing it | By reading |
| An intact catalogue can give up an unacknowledged put with no doubt, so a later delete writes no tombstone. If the sector returns, a rebuild may show the file | By reading |
| `is_a_term_old` relies on `furthest_paid`, which a hold on a hidden version can push beyond a term | By reading |
| `keep_bucket` and `renewals::begin` stop at a page of 1,024 unaffordable files, even if later ones are affordable | By reading |
| `s5cmd mv` to a local folder exits with 0 if it may not remove its sources | Seen twice. Nothing is lost |
| A `DeleteBucket` got no answer after a gateway's pause | Seen once, on crowded cores |
| After repeated kills of a large `put` and of its gateway, the upload stalled for over 90 s. In two runs a live node failed one window | Seen on three crowded cores |
| `treasury replace-verifier` refused a newcomer of release 0.2 during an upgrade, with "cannot connect" | Seen once |
| The guide's `rsync -a` keeps withdrawn marks in the backup. A restore that lacks an access key ignores that key's marks from release 0.1. `get OLD.receipt` can put a deleted file back among the receipts | By reading |
| `Drawer::keep` prefers a dead sealed receipt to a masked one for a duplicate lane, and a fixity report does not say that the gateway was read-only | By reading |
| A gateway says only once that a file ended while renewal was switched on, so a retry gets 200. boto3 retries a hold's 500, and may then show only a 404 | By reading the later fixes, as are the next three rows |
| A second `put` of unchanged bytes that meets `NoSuchUpload` may pay for the file twice | By reading |
| A disk that hangs while a node records its mount would keep the other disks from attaching | By reading `attach.rs` |
| If no verifier gives its height in a command's first 3 s, that command has no floor | By reading `floor.rs` |
