# What all the fixes since release 0.2.0 cost

We timed release 0.2.0 (5031f425) against 0435c1f9 with `bench --seconds 60`, on release builds. That is 5,000 uploads of 16 KiB on average and 20,000 reads a minute, on `rig` with 24 nodes.
The machine had 32 virtual cores of an AMD EPYC without AVX-512 IFMA, and ran nothing else. The builds took turns, each with a warm-up and three timed runs. No upload or read failed, was refused or was wrong, and no node was faulted.

| | the host kept our cores waiting | p50 receipt | p99 receipt | mean of the stage `certified` | p50 read | CPU seconds a MB: nodes, verifiers, gateway |
|---|---|---|---|---|---|---|
| 0.2.0, warm-up | 2 s | 42.6 ms | 273 ms | 5.2 ms | 5.2 ms | 17.2, 2.80, 0.99 |
| 0.2.0 | 84 s | 63.9 ms | 2,512 ms | 9.8 ms | 7.6 ms | 17.6, 2.80, 0.97 |
| 0.2.0 | 34 s | 45.5 ms | 289 ms | 5.9 ms | 5.7 ms | 17.0, 2.87, 1.01 |
| 0.2.0 | 75 s | 61.1 ms | 2,393 ms | 9.7 ms | 7.2 ms | 17.3, 2.71, 0.95 |
| fixed, warm-up | 3 s | 51.0 ms | 182 ms | 13.5 ms | 5.5 ms | 17.6, 2.55, 1.05 |
| fixed | 54 s | 73.1 ms | 989 ms | 21.4 ms | 7.9 ms | 17.7, 2.68, 1.08 |
| fixed | 14 s | 52.5 ms | 255 ms | 14.3 ms | 5.9 ms | 17.0, 2.67, 1.10 |
| fixed | 21 s | 54.1 ms | 311 ms | 14.6 ms | 6.1 ms | 16.8, 2.72, 1.13 |

**The timed runs' medians show nothing.** They are 61 ms (46 to 64) for 0.2.0 and 54 ms (53 to 73) with the fixes, but the host's other guests took much more from 0.2.0's runs.
Our reading is that the fixes add about 8 ms, or a fifth, to the median receipt. That rests on the warm-ups, which the host left alone, and on the stage `certified`, which is longer in every run with the fixes than in any without.
It agrees with [the second set's timing](cost-of-the-second-fixes.md), while [the first set](cost-of-the-first-fixes.md) added nothing. The gateway also uses about an eighth more CPU time.

## The later fixes alone

We then timed aff6bc6d, which has the first two sets of fixes, against 0435c1f9 in the same way. Again nothing failed.

| | the host kept our cores waiting | p50 receipt | p99 receipt | the gateway's CPU seconds a MB |
|---|---|---|---|---|
| aff6bc6d, warm-up | 4 s | 49.6 ms | 305 ms | 0.92 |
| aff6bc6d | 13, 53 and 1 s | 52.5, 58.4 and 49.3 ms | 317, 405 and 276 ms | 0.94, 1.02 and 0.93 |
| 0435c1f9, warm-up | 13 s | 53.4 ms | 327 ms | 1.06 |
| 0435c1f9 | 119, 7 and 5 s | 93.3, 52.5 and 55.2 ms | 2,657, 328 and 301 ms | 1.01, 1.07 and 1.00 |

The later median, 55 ms, lies within the earlier range, so no cost is shown. The quiet runs suggest up to 3 ms, which would make about 10 ms in all, and that the gateway's extra CPU time comes from these fixes.
The fixes after 0435c1f9 are in neither timing.

## The fixes that touch the write path

They were timed only together.

| fix | what it adds |
|---|---|
| [The nodes keep the certificate](bug-certificate-was-not-on-the-nodes.md) | A round trip and three syncs at the slowest node, in the stage `certified`. Between regions that is 80 ms or so, which we have not timed |
| [A late node no longer holds a batch up](bug-hung-certificate-held-a-batch.md) | A batch takes the planner's lock three more times |
| [Nodes keep each batch's header](bug-backup-before-the-certificate.md) | One small file at each node, which is not synced |
| [Spare copies of pads](bug-rotten-pad-costs-a-window.md) | One more segment at each node for each lane, which is not synced |
| [A gateway shows a rising count](bug-snapshot-with-memory.md) | A signature, and one more call to each verifier, with each question about its lease |
| [A bucket's default lock is read again](bug-file-escaped-the-default-lock.md) | One read of the catalogue for each bucket in a group of writes |
| [An upload is dated by its start](bug-sync-skipped-an-edit-during-the-upload.md) | One read of the catalogue for a completion, or a put that spans two seconds |
| [Parts outlive the catalogue](bug-parts-lost-with-the-catalogue.md) | Syncs for each part, which this load does not reach |
| [A restore under open connections is noticed](bug-restore-under-open-connections.md) | A round trip to PostgreSQL for each read of the catalogue, which this load does not reach |
