# How many rounds?

**Problem.** The best attack must last four deadlines. Every round beyond that costs about 4% more
sealing and decoding. We want the fewest that leave 5 to 10% of slack on this machine.

Attack time is depth × two roots, with the root at the best time ever seen: the best of thousands of
bursts of 100 roots, on 8 cores. Averages would flatter the seal whenever the machine is busy.

| | `rig`, needs 2 s | | | `production`, needs 20 s | | |
|---|---|---|---|---|---|---|
| rounds | 20 | 23 | **24** | 25 | 28 | **29** |
| root of 1.90 µs | 2.12 | 2.49 | 2.62 | 21.8 | 24.8 | 25.8 |
| root of 1.575 µs | 1.76 | 2.07 | **2.17** | 18.1 | 20.5 | **21.4** |

These are arithmetic on the depths from `cargo xtask attack`; `--rounds N` tries any other number.

**Wrong guess.** We first chose 20 and 25, on a root of 1.90 µs, the best seen in twenty minutes of trying.
Ten minutes later the run failed on `rig`, at 3.5 deadlines: the same kernel did a root in 1.575 µs, and
1.77 at the median, while the machine was busier than before. Whole seals were quicker too, so it was
not a slip of the timer. We take it that the host raised its clock, which a guest cannot see.

**Choice.** 24 and 29, which leave 8% and 7% at the best root ever seen. It costs a fifth more work on
`rig` and a sixth more on `production`.

**What the slack does not cover.** With helper cores and free messages a root could be 8 to 14%
quicker, which is more than `rig` has, though [real attempts](seal-review.md) gained 1%. And one machine moved by a fifth
within an hour, so a faster one will need more rounds. Before a real network starts, run
`lanternvault calibrate` on the fastest processor on sale.

## A new record

On 4 January 2027 `cargo xtask attack` timed a step of 3.043 µs, where other runs within a quarter of an hour saw 3.5 to 3.6. It was no slip of the timer: `lanternvault calibrate` saw
a root of 1.555 µs in the same minutes. The record is now 3.04 µs, and with [better cuts](seal-attacks.md#timed-cuts) it has used up most of the slack:

| | `rig`, needs 2 s | | `production`, needs 20 s | |
|---|---|---|---|---|
| rounds | **24** | 25 | **29** | 30 |
| best attack | 2.09 s | 2.19 s | 20.3 s | 21.1 s |

The rule holds, but with 4% and 2% to spare and not the 5 to 10% that we wanted. One more round restores that, for 4% and 3% more sealing.
**`production` now has 30 rounds,** since it holds real data and its receipts have 10% to spare. `rig` keeps 24: it holds none, and 4% is still a margin.
