# Performance before quick receipts

These figures are of the write path in which a receipt waited for the seal, and which [has been removed](quick-receipts.md). [The guide](../docs/reference/performance.md) has today's.

Each figure is from `cargo xtask bench OPTIONS`, on 32 virtual cores that ran nothing else, at d4bc8a3 unless it is marked † (de9a4f8, before the last changes to reads and bulk).
A **seal** is one lone seal, as `calibrate` timed it just before the run. The hosts have other guests: on the Zen 5 that time moved between 2.6 and 3.9 s within an hour,
which is the largest error here. No run had a wrong byte, a lost file or an honest fault, and none had a refusal unless it was offered more than it could seal.

[Beside other systems](../docs/reference/peers.md) has Filecoin's seal, an S3 store without proofs, and plots of latency against load.

## The standard run

**Without AVX-512** (Zen 3, where the seals alone want three quarters of the machine), 780884a alternating with the [baseline](baseline.md):

| | baseline | now | target |
|---|---|---|---|
| receipt p99, seals | 24.1, 19.7, 17.2 | **2.14, 2.54, 1.76** | 2 |
| receipt p99, s | 101.6, 82.5, 71.8 | 9.0, 12.5, 7.4 | 7.5 |
| receipt p50, s | 67.8, 49.3, 40.4 | 6.2, 7.8, 6.0 | |
| failed reads, of 40,000 | 16,157, 14,189, 12,331 | none | none |
| cold read p50, s | 12.3, 4.8, 1.9 | 0.06, 0.10, 0.05 | |
| cold read p99, s | failed | **1.01, 1.43, 0.63** | 0.1 |
| disk bytes for each lab byte | 3.21, 3.20, 3.21 | 3.21, 3.22, 3.19 | 3.5 |

**Two of the three miss the target.** In the second the host kept the cores waiting for 150 s in all. On d4bc8a3 the same comparison gave 1.97, 1.92 and 2.31, so it shows no gain since then.
There the decodes and the seals do not both fit, and [the reads give way](sharing-the-cores.md).

**With AVX-512** (Zen 5), one run each. Cores are not short, so the baseline is as quick, though it uses a sixth more of them.

| | baseline | now | target |
|---|---|---|---|
| receipt p50, p99 | 4.74, 5.39 s | 4.32, **5.38** s | 7.5 s |
| the p99, in seals | 1.54 | **1.56** | 2, then 1.25 |
| cold read p50, p99 | 24, 54 ms | 22, **33** ms | 100 ms |
| disk bytes for each lab byte; closed sectors | 3.21 | 3.21; 100% full | 3.5; 80% |

Later runs gave 5.52 s (1.44 seals) on 5ada976, 4.86 s (1.42) on 0d3803e, and **4.28 s (1.50) on fbe4a11,** whose cold reads had a p99 of 22 ms. The seconds mostly follow the host's speed.

### Where the time goes

| mean, s | Zen 5 | Zen 3 | |
|---|---|---|---|
| waiting for the segment to fill | 0.37 | 0.38 | up to 0.94 for its first file |
| finding a sector, packing, sending, checking | 0.005 | 0.006 | |
| one lone seal | 3.44 | 4.22 | it begins before the ledger has the append |
| what a busy machine adds to a seal | 0.26 | 1.25 | |
| waiting for the slowest of three | 0.18 | 0.58 | |
| syncing and committing | 0.03 | 0.03 | |
| first challenge, full decode, admission | 0.05 | 0.12 | |
| certificate | 0.003 | 0.006 | |

**1.25 seals is missed.** The p99 is a segment's first file, and its wait and one seal are 1.26 seals already. [A shorter wait](linger.md) breaks the disk target and wins nothing.
The protocol takes 0.03 of a seal, and the rest is seals that run slower together than alone.

## The other targets

One run each, on the Zen 5. Times are the p99.

| options | result | target | |
|---|---|---|---|
| `--seconds 30 --harm kill-node` | receipt 1.45 seals; cold read 32 ms | 3; 250 ms | met |
| `--seconds 30 --harm pause-node` † | receipt 1.95 seals; cold read 36 ms | 3; 250 ms | met |
| `--seconds 30 --harm pause-verifier` | receipt 1.46 seals | 3 | met |
| `--seconds 30 --harm kill-verifier`, on 429cf5a | receipt 1.60 seals | 3 | met |
| `--seconds 80 --offer 0.85 --mean-kib 512 --reads 600` | 12.4 MB/s in the second half: 79% of the cores' 15.7; receipt 22 s | 70% | met |
| `--seconds 90 --offer 2 --mean-kib 512 --reads 600` | 13.3 MB/s, 79% of 16.8; the slowest refusal took 94 ms | 90% of the best | met |
| `--seconds 2 --uploads 0 --reads 0 --beside folder` | 10,000 files in 7.5 seals, into a bucket that exists | 10 | met |
| `--seconds 40 --beside folder`, on fbe4a11 | the other tenant: 4.01 s before, 5.19 s during, 1.29 times | 1.5 | met |
| | but the folder then takes **10.1 seals** | 10 | **missed** |
| `--seconds 24 --beside huge`, on fbe4a11 | the other tenant: 4.12 s and 4.32 s, 1.05 times; 64 MiB then streams at 646 MB/s | 1.5; 300 MB/s | met |
| | cold reads beside the folder, and beside the huge files: **0.31 s** and 92 ms | 100 ms | **missed** for the folder |

Those last two runs had a quick host. On slower ones the other tenant's p99 rose 1.45 and 1.48 times (d4bc8a3), and 1.65 and 1.76 [before seals stayed put on a full machine](roaming.md) (429cf5a).
The folder then took 17 and 18 seals, and cold reads up to 1.3 s.

The cores' rate is the mean of one measurement before the run and one after. A node that stops closes its sectors early: they were 21% full in those two runs.

**Worse runs**, all †. `--offer 1.1` gave 12.8 MB/s against a rate of 28.5 taken while the host was quiet, which is 45%; minutes later the same measurement gave 16.3. Before bulk
left cores to others, the folder took 7.8 seals beside the standard run, but the other tenant's p99 rose 1.8 times, and 2.1 times beside huge files.

**On the Zen 3**, all †:

| options | result |
|---|---|
| `--seconds 30 --harm pause-node` | receipt 2.52 seals; cold read 299 ms |
| `--seconds 100 --offer 2 --mean-kib 512 --reads 600` | 2.8 MB/s in the second half and 3.3 over all, of the cores' 4.3; the slowest refusal took 81 ms |
| `--seconds 24 --uploads 2000 --reads 2000 --beside folder` | 15 seals; the other tenant's p99 rose 2.2 times |
| `--seconds 2 --uploads 0 --reads 0 --beside huge` | 266 MB/s, with twice as many decodes at once as now |

## On eight cores

    cargo xtask bench --seconds 60 --uploads N --reads 4N

Before and after [the linger went by the cores](linger.md#on-few-cores), alternately, on two VMs of 8 cores with AVX-512. A seal took 3.1 to 3.4 s on the first, and 3.4 to 4.1 s on the second.

| uploads a minute | receipt p99, s: before | after | cold read p99, s: before | after | cores busy, %: before | after | disk bytes a lab byte: before | after |
|---|---|---|---|---|---|---|---|---|
| 250 | 19.9, 22.8 | **7.2, 8.4** | 0.93, 1.71 | 0.03, 0.04 | 93, 95 | 53, 59 | 21, 24 | 15, 13 |
| 1,250 | 18.5, 35.2 | **6.3, 8.5** | 1.02, 3.26 | 0.06, 0.08 | 99, 99 | 70, 81 | 7.1, 5.4 | 4.0, 3.6 |
| 2,500 | 28.7, 34.8 | **14.3, 14.0** | 0.67, 1.18 | 0.27, 0.42 | 100, 99 | 81, 87 | 3.5, 3.6 | 3.4, 3.3 |
| 5,000 | 15.5, 19.2 | **12.0, 19.8** | 0.52, 0.79 | 0.20, 0.58 | 86, 98 | 90, 99 | 3.3, 3.2 | 3.3, 3.3 |

A quarter of the standard run now fits a quarter of the machine, at 2.0 and 2.4 seals. **From half of it the targets are still missed,** and at the whole there is no clear gain: lone seals would want 14 cores, so files wait for lanes.
These runs of the old build were worse than [its earlier ones](../docs/reference/peers.md), which gave 7 to 25 s. None had a refusal, a wrong byte or a fault.

**On 32 cores it is not settled.** One standard run of the new build had a p99 of **46.6 s**, and the old build's next had 4.7 s. The first began while some 1,500 threads of other work were still alive, so we do not trust it, and the machine was not free again.
The same 24 nodes over four VMs of 8 cores, with the same `shared_cores` and `seal_threads`, then gave the new build **4.7 s**, and 50 ms for a cold read (`cargo xtask fleet net --seconds 70`).
With a busy loop on every core for 45 s of a minute, the new build had **18.7 s and the old 12.1 s,** one run each. Neither turned to bulk, so we know of no cause but chance, and have not shown that it is chance.

## `production`, on separate machines

    cargo xtask fleet net --seconds 150 --mean-kib 48      # or 32; on a network from `lanternvault layout`

Twelve nodes of 8 cores with AVX-512 IFMA, four verifiers of 2 and a gateway of 4, on VMs in three regions 80 ms apart. 5,000 uploads and 20,000 reads a minute. One run of each:

| | 16 MiB, 17 rounds; files of 32 KiB | `production`: 8 MiB, 29 rounds; 32 KiB | `production`, a later build; **48 KiB** | target |
|---|---|---|---|---|
| receipt p50, p99, longest | 50.1, **74.3**, 75.7 s | 42.5, **52.3**, 53.2 s | 40.4, **54.4**, 56.3 s | p99 60 s |
| cold read p50, p99 | 201, **839** ms | 172, **588** ms | 171, **878** ms | p99 1 s |
| mean stages: packing, the slowest of three seals, admission | 3.1, 46.0, 2.6 s | 1.6, 40.0, 1.3 s | 1.1, 38.9, 1.2 s | |
| the nodes' cores, at their busiest | 34% | 56% | 72% over 90 s; half of them 86 to 94% | |
| refusals, wrong reads, lost files, honest faults | 0 in 12,405 uploads and 49,987 reads | 0 in 12,539 and 50,217 | 0 in 12,309 and 50,066 | 0 |

**With 16 MiB the receipt misses its target,** which is why `production` has 8. No seal waited for a core: a lone one took 40 s on average, but about a minute at worst, and a receipt waits for the slowest of three. These cores are shared with other VMs,
and the tail is two or three of only 27 segments (75 in the last run), so another run could differ much. 48 KiB is about as large as these cores allow: the slowest cold read took 3.7 s, and 64 KiB, which we did not try, would want 96% of them. With so few segments stored, many reads share a decode, which flatters them.

## Not measured

- The other targets on the Zen 3 since de9a4f8, and capacity since d4bc8a3.
- Capacity on separate machines.
- A multipart upload is [sealed only at completion](multipart.md), and making a bucket or deleting a file takes a seal, since each is an entry that must be saved.
