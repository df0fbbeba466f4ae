# What the second set of fixes cost

We timed de176d29 against f68a5489 with `bench --seconds 60`, on release builds and an otherwise idle machine of 32 cores. The runs alternated, three of each. No upload or read failed, or was refused or wrong.

| | before | after |
|---|---|---|
| p50 receipt | 43.5, 42.8 and 42.3 ms | 52.7, 53.8 and 48.2 ms |
| p99 receipt | 269, 365 and 397 ms | 335, 271 and 253 ms |
| p50 read | 5.3, 5.3 and 5.2 ms | 5.7, 6.0 and 5.1 ms |
| CPU time | 2,491, 2,459 and 2,456 s | 2,506, 2,496 and 2,340 s |

The median receipt takes 10 ms longer. About 8 ms of that are in the stage that now [stores the certificate on the nodes](bug-certificate-was-not-on-the-nodes.md), and we keep that fix. Between regions it adds a whole round trip, which we have not timed.

The fixes were timed only together. This benchmark uses SQLite and small files, so it does not show [the further round trip to PostgreSQL](bug-restore-under-open-connections.md), or [the syncs for each part](bug-parts-lost-with-the-catalogue.md).
