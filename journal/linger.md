# How long a segment waits to fill

*The linger has been removed: a batch is [sent at once](sending-batches.md). The last commit of the old design is 0558d12.*

**The problem.** A segment is paid for and sealed whole. Waiting adds to every receipt, and leaving
early seals padding. The standard run fills one in 0.75 s on average. The targets are a p99 near
1.25 seals, which leaves about 0.9 s for everything else, and 3.5 disk bytes for each lab byte.

| linger, s | p99 wait, s | disk bytes a lab byte | the same with a heavier tail (σ = 1.5) |
|---|---|---|---|
| 0.25 | 0.25 | 8.92 | 8.98 |
| 0.5 | 0.50 | 4.59 | 4.75 |
| 0.75 | 0.75 | 3.38 | 3.54 |
| **0.94** | 0.89 | 3.19 | 3.26 |
| 2 | 0.93 | 3.17 | 3.17 |

These are simulated, for log-normal sizes with σ = 1, by `python3` on:

    import math, random
    for linger in (.25, .5, .75, .94, 2):
        random.seed(1); t = used = lab = segments = 0; waiting, waits = [], []
        def close(at):
            global segments; segments += 1; waits.extend(at - w for w in waiting); waiting.clear()
        for _ in range(400_000):
            t += random.expovariate(5000 / 60); size = int(16384 * math.exp(random.gauss(-.5, 1)))
            if waiting and t > waiting[0] + linger: close(waiting[0] + linger); used = 0
            lab += size; used += -(-size // 1024) * 1024 + 215
            while used > 2**20: close(t); used -= 2**20
            waiting.append(t)
        print(linger, sorted(waits)[len(waits) * 99 // 100], 3 * 1.012 * segments * 2**20 / lab)

Padding is sealed too, so a linger of 0.5 s needs 44% more cores to win 0.4 s, and on one machine
that loses more than it wins. We chose an eighth of the profile's receipt target: 0.94 s on `rig`,
7.5 s on `production`. 0.75 s would win 0.14 s, and meet the disk target only if sizes are kind.

## Measured

On 32 cores with AVX-512, one run each:

| linger | mean wait, s | mean sealing, seals | receipt p99, seals | cold read p99 | disk bytes a lab byte |
|---|---|---|---|---|---|
| 0.47 s (56f2468; `--seconds 30`) | 0.24 | 1.17 | 1.45 | 135 ms | 4.94 |
| **0.94 s** (`--seconds 30 --harm pause-verifier`) | 0.38 | 1.10 | 1.46 | 32 ms | 3.32 |

The second is the nearest run of the same length. What padding saves in waiting, its seals take back.

## Three exceptions

- **An idle gateway does not wait.** With nothing in flight, a segment leaves after a lull of an
  eighth of the linger. The lull cannot apply always: at five files a second it would send three
  segments a second, each nearly empty.
- **A segment closes only when a sector is there to take it.** With a timer alone, a halted ledger
  would queue one padded segment every linger, and that memory belongs to no upload's budget.
- **Slow appends stretch the linger**, to a fifth of their time and at most fourfold. In the first
  run against real nodes, on a machine with three times as many threads as cores, appends took 15 s
  and two thirds of each shared segment was padding. We were adding to the load that slowed us.

## On few cores

A fifth of an append's time means five appends at once, or 15 lone seals. That is half of 32 cores, and twice 8: there padding alone overloaded the machine at 250 uploads a minute.
So we kept the half and dropped the five. The linger is an append's time, divided by how many appends fit on half of the cores. The cores are `shared_cores`, or else those that the nodes call idle and those on our own short appends,
so another gateway's load stretches it too. From 30 cores up nothing changes, and nor does it for a lone upload, since the longer wait applies only while a short append is in flight or files keep coming.

A gate, with a segment leaving only when a core is free, would need no estimate. But appends that start together end together, and the wait would be a whole seal. Not built.

Once segments leave full, only lanes help. Nodes that share a machine each think that they have four cores, and sealed four segments alone, so bulk now [asks for lanes](scaling-out.md). It also waits for more while small files keep coming.
We tried the constants on 8 cores, one run of 50 s each, and two runs can differ by more than most of these do:

| receipt p99, s; uploads a minute | 1,250 | 2,500 | 5,000 |
|---|---|---|---|
| bulk beyond 5 segments waiting, which gathers for 7 lingers | 7.5 | 19.0 | 16.1 |
| the same, on 70% of the cores and not half | 7.1 | | |
| beyond 5, for 4 | | | 16.4 |
| beyond 3, for 7 | 8.0 | 16.1 | 14.0 |
| beyond 3, for 4 | | 11.8 | 15.4 |

We took 3 and 5. [The result](performance-before.md#on-eight-cores) is a half to a quarter of the old p99 up to half the standard rate, and no clear gain at the whole, where the seals and the reads do not both fit.
Light traffic on many cores costs as much disk as it did: with cores to spare, we spend them on the receipt's time.
