# Alone or in lanes, and how much at once

*The gateway's prompt and bulk queues, its pacer and `shared_cores` have been removed, since it now [sends batches](sending-batches.md). The last commit of the old design is 0558d12.*

**The problem.** A lone seal is the quickest, and 16 in lanes cost a seventh as much each. Under load the choice was made badly, and more load gave less: offered 85% of what 8 cores could seal,
the network receipted 4% of that rate in the second half of a run, with a p99 of 142 s. Twelve nodes on one machine each said that they had room, so every append was begun at once. All were late together,
and some were moved for lagging, and sealed again.

## Alone or in lanes

The p99 receipt in seconds, two runs each, on a VM of 8 cores with AVX-512. So that it could take the standard rate of uploads, the profile was `rig` with 6 rounds: insecure, with a seal of 0.8 s.
The trials were measured on top of de9a4f8.

    cargo xtask bench --profile FILE --nodes 12 --seconds 40 --reads 2000 --mean-kib 16     # and 64

| | 16 KiB files | 64 KiB files |
|---|---|---|
| always alone (022571d) | 2.06, 2.30 | 58.9, 60.6 |
| always as bulk (47390c8) | 2.86, 2.98 | 3.73, 3.54 |
| **alone, until a tenant has more waiting than the cores can seal so** | 2.06, 2.33 | 3.64, 3.88 |

Before this work that limit was 19 segments on any machine, and the right-hand figure was 13.9. It is now three segments for five cores.

## How much at once

| option | |
|---|---|
| nodes that share a machine share a set of lock files | A paused node would hold the others' cores. Not built. |
| the gateway learns it from how long appends take | A slow node looks like a crowded one, and the signal comes a seal late. Not built. |
| **the gateway is told the cores** (`shared_cores`) | One setting, and no loop to tune. On separate machines, what each node says is true already. |

The gateway keeps five bulk threads busy for each four cores. What waits behind them gathers, so appends grow from 8 segments to 24 just as cores get short.
The run above (`--nodes 12 --seconds 100 --offer 0.85 --mean-kib 512 --reads 150`) then gave 77% and 41 s. The whole standard rate of uploads on those 8 cores, with a quarter of the reads, went from 33 seals to 9.7.

## Beside another tenant

We expected priority to protect short appends. With no core idle they took twice as long, as they do [in a flood](flood.md). So while any is in flight, all seals together are held to seven eighths of the cores.

| beside the standard run, one run each | the other tenant's p99 rises | a folder of 10,000 files takes |
|---|---|---|
| priority alone (de9a4f8) | 1.8 times | 7.8 seals |
| **leaving cores idle** | 1.45 times | 17 seals |

Neither meets both targets. We chose the tenant who did not cause the load. Appends of 16 in place of 24 would fit the gap more closely, and were not tried.

## What went wrong

- **Refusals came late.** The line that leads to them counted only bodies on the disk, and not the 400 MB in memory. At twice the capacity of 8 cores, 6% were refused in 100 s. It now counts all that has no receipt.
- **A measure of the cores is good for a minute.** The same 32 cores sealed 28.5 MB/s of lab data, and five minutes later 16.3. We blamed huge pages, which were not in use. `bench` now measures before and after.
- **The open segment of bulk could wait for ever** behind another tenant's whole segments. We found that by reading, and it has no test.

## Being late made a tenant later

The limit is on what a tenant has waiting, which also grows when receipts are slow for another reason. In a flood the standard tenant crossed it, became bulk, and its p99 went from about 10 s to 40.
A tenant whose own rate would take little over half of the cores was then allowed twice as much waiting. Going by the rate alone would leave a machine that is slower than it seems sealing alone for ever.
**That was cb1ded0, and we took it out,** since no gain was shown, and [two runs on crowded cores](performance-before.md#on-eight-cores) were bad ones. If the cores are truly short, it puts off the lanes that would help. The limit itself is now two segments for three cores, after the first three, which is the same on 32 and [less on 8](linger.md#on-few-cores).
