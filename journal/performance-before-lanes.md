# Performance before lanes

These figures are of builds that ordered every batch by consensus. "Today" means the time of each run. [The reference](../docs/reference/performance.md) has the current figures, and says what is counted.

## `production`, on separate machines

    cargo xtask fleet net --seconds 1740       # on a network from `lanternvault layout`

The network had 48 nodes of 2 cores with AVX-512, 4 verifiers of 4 cores and one gateway, in four regions 80 ms apart. It took 5,000 uploads and 20,000 reads a minute for 29 minutes, across a window's end.
That build ordered every batch by consensus, so its receipts were slower than today's.
Files averaged 16 KiB. None of the 144,885 uploads was refused, and all were read back once they were sealed.

| | p50 | p99 | longest | target for the p99 |
|---|---|---|---|---|
| receipt | 0.79 s | **1.02 s** | 2.5 s | 1.5 s, and then 0.6 s, which is **missed** |
| until sealed | 8.7 minutes | 20.8 minutes | 21.4 minutes | |
| a read of sealed bytes | 0.08 s | 0.51 s | 1.5 s | |
| a read of masked bytes | 0.08 s | 0.31 s | 1.1 s | |

Sealing takes about a minute. The rest of the time until sealed is spent filling a segment, for up to 15 minutes, and waiting for others to share its lanes.

These are single runs of about half a minute, on the same machines and under the same load. None had a refusal, and none waited for its seals.

| what happened | p99 receipt | target |
|---|---|---|
| nothing | 1.03 s | |
| another tenant saved 5,000 files, which took it 25 s | 1.27 s | 1.55 s |
| a verifier was killed; another was paused. They lead in turn | 1.70 s; 1.62 s | 3 s |
| seven nodes of one region that held unfinished segments were killed at once | 2.98 s | 3 s, for one node |
| five more, in another region, were then paused | 2.56 s | the same |

## Large files and reads

    cargo xtask fleet net --fill-seconds 600 --waiting-mib 1024 --fill-kib 65536 --hurry
    cargo xtask fleet net --fill-seconds 60 --fill-kib 781 --mean-kib 781 --sigma 2 --read-set set.json --hurry

These ran once each on a network like the one above, a few minutes old, with [larger TCP buffers](../docs/operations/deploy.md#1-every-machine). Its cores seal about 2 MB/s each.
The journal has the builds, and what has changed since, for [uploads](large-uploads.md) and for [reads](reading-real-bytes.md).

| | result | target |
|---|---|---|
| `lanternvault put` of four files of 1 GiB | 62 MB/s to their receipts. With 4.7 GB saved after them, all was sealed nine minutes after the start, which is 17 MB/s: **missed** if only sealed bytes count | 40 MB/s |
| sustained intake with no reads, counting sealed bytes | 34 MB/s of a possible 63, while the nodes also made pads: **missed** | 70% |
| a cold read of sealed bytes, to its first byte | p50 0.39 s, p99 1.6 s: **missed** | 0.6 s |
| a data set read in order, to each file's last byte | p99 0.28 s | 0.3 s |
| popular files, to the first byte and to the last | p99 0.18 s, and 0.94 s: **missed** | 0.3 s |
| one file of 1 GiB, streamed | 104 MB/s | 100 MB/s |

On 11 such nodes with a seal of one round, a `put --wait-sealed` of 20 GiB had its client killed once and its gateway once. The client sent 1.8% more than the file's size, the lab paid the quoted price, and the file read back exactly.
On a `production` devnet with 32 cores, the AWS CLI as installed saved 500 MiB in 61 s when it started as soon as the network was ready, which **misses** the target of 30 s. It was waiting for pads: with 32 on each node it took 7 s.
On 12 nodes at an MTU of 1,500, with the kernel's own buffers and an earlier gateway, one file of 1 GiB went up at 20 MB/s. [150 machines](../docs/reference/scale.md#many-machines) have a section of their own.

## The standard run

    cargo xtask bench

This is the same load for two minutes, on the `rig` profile, with 24 nodes on one machine of 32 cores. Without AVX-512 it keeps about nine tenths of those cores busy, so a host with busy neighbours makes it much worse.

| on Zen 3, without AVX-512 | b1aef5fb, three runs | with [today's seal queue](seal-queue.md), three runs | target |
|---|---|---|---|
| uploads refused, of about 10,000 | 167, 354, 0 | 0, 58, 0: **missed** once | 0 |
| p50 receipt, s | 0.19, 0.23, 0.15 | 0.13, 0.14, 0.14 | |
| p99 receipt, s | refused, refused, 0.40 | 0.26, 1.46, 0.46: **missed** twice | 0.3 |
| p99 read, s | 2.2, 2.1, 2.6 | **0.13, 0.14, 0.15** | 0.2 |
| p99 read of sealed bytes, s | 3.1, 2.9, 3.2 | 0.16, 0.18, 0.19 | |
| p99 until sealed, s | refused, refused, 39 | 45, 47, 46 | |
| the nodes' CPU seconds for each MB | 18.5, 19.1, 18.1 | 16.9, 17.7, 17.5: **missed** | 6 |
| disk bytes for each lab byte | 3.42, 3.36, 3.40 | 3.38, 3.36, 3.36 | 3.5 |

A refusal counts as infinitely slow, so a run that refuses over 1% of its uploads has no p99. The two builds ran on machines of the same kind, but not in turn.
Without AVX-512, sealing alone takes about 7 CPU seconds for each MB in full lanes, and about 10 in the batches of four that [the ration](seal-ration.md) allows.

With AVX-512, two runs of an earlier build had p99 receipts of 0.17 and 0.19 s, a p99 of 0.03 s for reads of sealed bytes, and took 5.5 and 6.0 CPU seconds for each MB. Today's seal queue has not been timed on such a machine.

## Other runs

These ran on one VM of 8 cores with AVX-512, once each unless more figures are given.

| | result | target |
|---|---|---|
| a quarter of the standard run beside a burst: `--nodes 6 --uploads 1250 --reads 5000 --beside folder` | the other tenant's p99 went from 0.20 to 2.9 s, before `put` limited its uploads in flight, and from 0.15 to 0.57 s afterwards, on 6 cores of a busy machine | 1.5 times: **missed** where one machine runs everything |
| twice what the cores can seal, for two windows: `--nodes 6 --offer 2 --mean-kib 512 --reads 600 --seconds 125` | 64% of uploads refused, each within 2.3 s; nobody faulted; 3.1 MB/s sealed, of the cores' 5.3. Files over 1 MiB wait and are not refused | |
| light traffic: `--profile production --nodes 4 --uploads 250 --reads 1000 --seconds 1800` | 4.2 disk bytes a byte; p99 receipt 0.38 s; until sealed 21 minutes. Runs of 15 minutes gave 6.2 and 6.7 | 6 |
| `lanternvault devnet` on 4 cores | ready in 14, 17 and 18 s | 30 s |

A segment is sealed whole after half a window, however little is in it. So the last segments of a run are nearly empty, which weighs more in a short one.
[The stock clients](../docs/guides/clients.md#as-installed-on-production) have their own figures.
