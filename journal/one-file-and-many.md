# `put` and `get` of one large file, and of many small ones

**The problem.** Across regions, `put` sent 1.6 GB at 134 MB/s, and half of its time was not transfer. A folder of 10,000 small files went up at 720 a second and came back at 1,010.
`put` of 100,000 files took 1.3 GB of memory, and `put --wait-sealed` of 10,000 had not ended after 100 s. A trace of the requests and a profile showed where the time went.

**The roofline.** Each request to a gateway costs a round trip to the verifiers, which is 85 ms here. A large `put` needs three of them in a row before its first byte, a receipt for its completion, and one block of the ledger.
That is about 1.2 s around the transfer. A small file takes about 0.55 s, so 2,048 at once allow 3,700 a second. All roles together spent about 6 ms of CPU time on each small file, and 53 CPU seconds on each GB before its seal.
So twelve cores allow about 2,000 files or 220 MB a second, whatever the client does.

**How it was measured.** Every figure is one run of `tools/wan` with 8 nodes on 12 cores, while compilers kept the machine's load average between 120 and 450. The nodes sealed on the same cores. So the phases mean more than the totals, and **no target was shown to be met**.

## One file

| change | before | after |
|---|---|---|
| Ask the verifiers beside the gateway, and for the account only once. | first byte after 0.98 s | 0.62 to 0.70 s |
| Ask for the price while looking for an unfinished upload. | | one round trip fewer; not timed |
| Send the first part with the others. Any earliest part identifies an upload. | 0.18 s alone | none |
| Hash each part with MD5 and BLAKE3 as it is sent, and compare its ETag at once. The second reading, which shows that the file has all its parts at one moment, needs only BLAKE3. | 1.5 s of MD5 | not timed by itself |
| Check the receipt against the bytes and the ledger at once, and all sectors side by side. Verifiers report a lane's batches at once while a lab waits for them, and the lab asks again without waiting a slot. | 4.1 s after the completion, for 1.6 GB | 2.9 s; for 0.6 GB, 0.6 to 1.1 s, in which the check of the bytes ended last |
| Hash a piece that fills its batch as it is read, without a copy of all of it. | 371 MB of memory | 119 MB |
| Sync only what the command wrote, unless that is over 64 paths. | | not timed, since the runs were in memory |
| Have `get` check and sync a file while it arrives. | 378 and 311 MB/s; 464 in another run | 453 MB/s; 379 in that run |

The whole `put` of 1.6 GB took 16.1 s before and 17.7 s after, in a run in which the nodes' seals and intake filled all twelve cores. That run says little about the client.
With the gateway's and the nodes' later changes, in a test build, it took 13.4 s: 0.9 s before the first byte, 10.1 s until the completion was answered, and 2.4 s for the check of the bytes. `get` then read it at 290 and 560 MB/s.

**Checking each part as it is saved** was not built. A part's key and its certified roots come only with the file's receipt, so it would need a new request. We expected the check to hide behind the wait for the ledger, since it takes about 1.5 CPU seconds a GB on up to 16 threads.
But on one machine it shares the cores with the file's own seals, and it ended last in every traced run. So that request is the next step for a large file.

**Trusting the file's stamp** in place of the second reading would be quicker still. But a write through a mapping need not change the stamp, and a torn file would then replace a sound one before its receipt was found wrong.

**Answering from a verifier's own lane,** without waiting for the ledger, would save one more block. It needs a new call, and a sector's first batch would still wait. A hurried report costs at most one more vote in flight for each lane and verifier.

**Two mistakes.** Once the first part no longer went alone, the refusal of one part dropped the others on their way, and a test that counts resent parts failed. They are now seen through.
And hashing while sending made each part slower, 0.7 s against 0.35 s on busy cores, because every 256 KiB waited for a thread and then for MD5 before it was sent. A megabyte is now read and hashed ahead, which has not been timed across regions.

## Many files

| change | before | after |
|---|---|---|
| `audit` asks for 1,024 receipts at once, not 16. It still reads only 16 files at once. | 146 files a second | 1,280 |
| `rm` has 1,024 deletions in flight, not 128. | at most 350 a second, by calculation | 1,040 to 1,150 |
| `put --wait-sealed` sends all files first. It then asks for one file of each segment before the others, and at the end checks 1,024 names at once and all files as one footprint. The gateway no longer waits a slot for a segment that is sealed. | not ended after 100 s | 25.6 s for 10,000, with the upload and the seals |
| `put` gives up a file's turn before it waits for the ledger, and a certificate is checked once however many files wait for it. | 850 a second | 770 to 890, with the cores full; 1,290 with the gateway's later changes |
| `get` has 2,048 small files in flight, not 512, and reads the lab's receipts on all cores. | 1,030 a second | 1,040 beside the making of pads, and 1,590 without |
| `get` takes a folder on four threads, and reads the receipts during the listing. | 1,270 and 1,520 a second, in test builds, alternately | 2,060 and 1,710 |
| `put` keeps only names and sizes, streams the listing, and reads a file's receipts when it comes to it. It also turns off huge pages. | 354 MB for a million files before any was saved | 335 MB with 2,048 uploads in flight, and 243 MB without huge pages |

`ls` lists 10,000 files a second, which is one page for each round trip. The runs with a million files were stopped after 25 s. With receipts flowing, `put` of 10,000 files took 299 MB without huge pages and 480 MB with them. So the uploads in flight weigh more than the list, and a whole run of a million files will exceed 256 MB.

**What it costs.** `put` warns of a damaged receipt only if it belongs to a file that is being sent. With `--wait-sealed`, no new file is reported until all have been sent. Warnings from the walk come in the disk's order.

**What is next.** A small file costs the gateway two requests and about 2 ms of CPU time. A receipt in the answer to its `PUT`, and with its `GET`, would save a request and a round trip. The client verifies each receipt two or three times.
