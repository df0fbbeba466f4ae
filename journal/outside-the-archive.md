# A request's time outside the archive

**How we knew.** On a real day, 95% or more of a put's time passed before or after the archive, whose stages were all that we timed. `catalogue_seconds` showed reads of 1.5 to 3.5 s, although SQLite hardly appeared in a profile.
With large files sent in parts, puts still lost about 4 s there when reads were quick.

**The roofline.** Outside the archive a put needs two synced commits, its hashes, and two lines of the access log. That is a few milliseconds, and 2 ms for each MB. The lease is confirmed meanwhile.
A file in parts also needs a round trip to the verifiers when its upload begins, and another beside its parts.

All figures here are from single runs of the test profile, on 12 cores of a machine whose load average was 130 to 500. A wake-up took about 3 ms there.

## What changed

| change | why | what it gained by itself |
|---|---|---|
| [`request_stage_seconds`](../crates/objects/src/stages.rs) | Stages that add up to the whole leave no wait unseen. | Nothing, but it gave the figures below. |
| [Readers drain a fair queue](../crates/catalogue/src/readers.rs) | Each of 8 turns was held across three wake-ups, so a busy machine allowed about 1,000 reads a second. | It was not run alone. While 10,000 small files were put and got, the mean read fell from 42 and 31 ms to 8.5 and 3.1 ms, with the next row too. |
| Fewer reads | A get takes one, and a put or a receipt three. | `put` made 6.1 for each file instead of 9.3, and `get` 4.6 instead of 8.6. |
| [A completion trusts a fresh part](../crates/objects/src/writes/fresh_parts.rs) | It asked the ledger about each part. The ledger hears of a lane's batches late, so that waited a slot or more. | It was not run alone. `price` and `pack` now take 0.27 s together, which is the rest of the last part's trip. |
| It sends the first 16 MiB beside the last parts | They left only when all parts were saved and checked. | By the stages, this saves up to one long batch's trip. |
| It begins before the lease is confirmed | Only its early status has to wait for that. | Its `lease` stage is 0, where other such calls have 90 to 100 ms. |
| Puts of up to 16 MiB stay in memory | They were written, read back and hashed again. | It was not run alone. A put's `pack` takes 1 ms. |
| A short answer gives its room back | Each receipt held 4 MiB of 1 GiB while it waited for the lease, which allows about 2,500 a second. | Nothing yet, since the client asked for fewer. |

## Results

These are light days, with large files in parts. No request was refused, failed or wrong. The old build was not run beside them.

| uploads and reads a minute | catalogue | p50 and p99 receipt, s | p99 read, s | a put's mean time outside the archive | its two commits |
|---|---|---|---|---|---|
| 1,500 and 6,000, before receipts took six trips | SQLite, in memory | 0.42, 1.25 | 0.54 | 43 ms of 481 | 12 ms |
| 1,500 and 6,000 | PostgreSQL, two gateways, in memory | 0.36, 0.76 | 0.42 | 43 ms of 385 | 24 ms |
| 500 and 2,000, with four nodes, and no file in parts | SQLite, on a disk | 0.34, 0.41 | 0.50 | 30 ms of 442 | 15 ms |

In the last run the mean is above the p99, so one or two of its 283 puts waited for seconds, within the archive's `waiting`. Its nodes had only 20 pads each.

Files in parts set the p99. In the second run their p50 was 0.88 s: 0.12 to begin the upload, 0.13 for the parts, and 0.77 for the completion.
A part spent 0.73 s in the archive, while a single put of about its size had its receipt in 0.45 s. That is the next wait.

`put` and `get` of 10,000 small files went from 710 and 930 a second to 710 and 1,090, and the gateway's CPU time for a file from 3.1 and 3.0 ms to 2.2 and 1.8.
The old figures are of a release build and the new of a test build. Each file takes two requests in series, and each of those waits at least a round trip.

## Options that lost

- **64 readers** also removed the stall, but would give each gateway 65 connections to PostgreSQL.
- **Reading SQLite on the task's own thread** has no wake-up at all, and would save a put three hops. A page that is not cached would then stop every task on that thread, so we did not build it.
- **Sending a completion's entry without waiting for its parts' receipts** ([the patch](patches/entry-beside-its-parts.patch)) can save one short trip. Its completions took 862 ms, with 90 in `pack`, in a run whose receipts still took more trips, so the two were not compared fairly.
  It lost for another reason. Parts can wait for minutes, and a key that was revoked meanwhile would still complete its upload. Two of the cases in `tests/boto/overtaken.py` caught that.
- **Guessing a bucket's default lock,** as a put guesses that it is no resend, would save one more read. But a retry is matched before the guess is checked, so it could join a write from before the default changed.
- **Not syncing the first commit** was not tried. Both commits together took the times above, and a gateway that has crashed needs the first to know what may still land.

## What it costs

- A file that is sent again takes one more commit, since only its turn finds the first sending. Every overwrite decodes the old version's record within its turn.
- For as many slots as the ledger keeps open, a completion takes a part's receipt at its word, as a single put does for its first segments. The part's age is judged by the gateways' clocks.
- A gateway may hold 128 MiB more.
- In the first slot of a halt, a completion may now stay silent like a put, where it used to be refused after 10 s.

## What a byte still costs

`aws s3 cp` of 1 GB cost the gateway 15.0 CPU seconds with a release build from before these changes, and 13.5 with a test build after them. The nodes were short of pads in both runs.

| share | where |
|---|---|
| 16% | first touches of huge pages, as the queue grew |
| 14% | MD5, and the SHA-256 that the client signs |
| 12% | TCP |
| 9% | ChaCha20. `--cfg chacha20_avx512` took it from 0.64 to 0.16 s a GB in a benchmark by itself |
| 7% | TLS and BLAKE3 |
| 6% | the spool |
| 6% | wake-ups |

**A wrong guess.** We meant to gather more of a body before each hand-over to the hashing threads, and to keep parts in memory. The profile leaves each only a few percent to gain, so neither was built.
A multipart copy still reads and saves its bytes again.
