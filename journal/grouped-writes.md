# Uploads that share the catalogue's statements

**The problem.** Small uploads stopped at about 2,000 a second on SQLite and 300 on PostgreSQL, with the catalogue's one writer as the limit. Commits were already shared, but each upload still ran about thirty statements, one after another.
Half of them read or changed the same few rows: the run, the bucket, the serial, the tenant's usage and its dues.

| option | why not |
|---|---|
| several writers, with a lock for each tenant | One busy tenant gains nothing, nor does SQLite. Not built |
| stored procedures | A second copy of the hardest logic, with as many statements. Not built |
| **one statement for many rows** | chosen |

Waiting writes to different keys form a group. It reads and writes each shared row once, and inserts its own rows up to 64 at a time. Any other write is a group of one, and runs the same code. If a group fails, its writes are tried alone.

| uploads a second, in three runs | before | after |
|---|---|---|
| SQLite | 2,662, 3,046, 2,545 | 5,723, 5,116, 5,096 |
| PostgreSQL 15, on a socket | 510, 586, 520 | 4,699, 3,707, 4,014 |

That is the catalogue's example `uploads`: 512 clients make the catalogue's calls for new keys, with no S3 and no network. Old and new ran alternately, as test builds, on four cores of a very busy machine.

**Not done.** An overwrite or a deletion still runs about six statements of its own. A receipt still waits for two commits. The first could go unsynced on SQLite, but on PostgreSQL
a crash that lost it would [make the gateways start afresh](bug-closed-connection-restarts-gateway.md).
