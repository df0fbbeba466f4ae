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

[Better cuts](seal-attacks.md#timed-cuts) have since brought `production`'s slack down to 5%.

**What the slack does not cover.** With helper cores and free messages a root could be 8 to 14%
quicker, which is more than `rig` has, though [real attempts](seal-review.md) gained 1%. And one machine moved by a fifth
within an hour, so a faster one will need more rounds. Before a real network starts, run
`lanternvault calibrate` on the fastest processor on sale.
