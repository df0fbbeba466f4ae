# Small and medium files stay out of whole-segment batches

**The problem.** Once a tenant had a segment's worth of small or medium files waiting, they left as one backlog batch of 16 MiB, on the connection that carries large files. Each of them then waited for all those bytes.
In a traced day about a hundred receipts ended together in that way, after 2.3 to 2.9 s, which set the p99. That much waited because only 16 MiB of small files, and 32 MiB of medium ones, could be on their way to nodes.

**The roofline.** A surge brings 135 MB/s, and busy nodes sign for a batch in 0.3 s. So 40 MB are on their way on average, and bursts have several times that. Any lower limit makes a queue with the network idle.

**The choice.** Only large files and parts get backlog batches. Small and medium files may each have 128 MiB on their way, in up to 256 batches.

The figures are from the planner's tests in `day.rs`, on virtual time: 16 nodes that sign in 0.3 s, where a lone file takes 0.46 s. The model has no queue on a connection, so it understates what a long batch costs. A day's figures are the worst of three seeds.

| | a day's p99: all; under 1 MiB; 1 to 8 MiB | flood of 3,000 files of 16 kB a second: p50, batches, disk bytes a byte | of 300 files of 600 kB |
|---|---|---|---|
| before | 0.87; 0.65; 1.05 s | 0.74 s, 412, 3.81 | 0.89 s, 467, 3.07 |
| no such backlogs, four times the limits | 0.74; 0.55; 0.79 s | **2.73 s**, 477, 3.61 | 1.29 s, 1,362, 3.30 |
| and a flood's batch leaves once it is full | the same | 0.54 s, 476, 3.81 | 1.30 s, 1,367, 3.33 |
| **and 128 MiB for small files too** | the same | 0.54 s, 476, 3.81 | 0.88 s, 1,362, 3.35 |
| and a lane opened for each 2 MiB that waits | 0.75; 0.57; 0.80 s | 0.54 s, 475, 3.81 | 0.83 s, 1,366, 3.35 |

Each flood lasts ten seconds. Another tenant's p99 beside them was 0.49 and 0.64 s in every row, against 0.52 s alone.

**What failed first.** Backlog batches had hidden two faults, and the higher limit added one.

- A flood's batch was due early only when the *medium* queue was long, so a flood got 2 MiB in each interval, or 40 MB/s. That is the second row.
- A tenant that must leave the reserve of pads alone had no other way to send, or to have lanes opened. At twice the nodes' capacity, 66% of it was saved where 80% had been. Sending such files as a flood's gave 80% again.
  But with one pad on each node, the tenant then began a lane and was barred from it, and saved one batch for each seal. It may now fill any lane that took no reserved pad.
- With 256 batches allowed, a halted ledger filled them all with short ones, and the test of a halt took over three minutes instead of 19 s. Short ones still stop at 64.

**The cost.** A flood of files near 1 MiB takes three times as many batches, one for each MiB, and 9% more disk over ten seconds, since more lanes are left unfilled at its end. A day leaves up to 26 segments unfilled at once, where it left 17.
Opening more lanes ahead gained nothing beyond the noise, and was not kept.

## Large files and parts

These figures are from the same tests, each change by itself.

| change | gain | cost |
|---|---|---|
| a first window of 17 backlog batches, and not 4 | A file of 1.6 GB from an idle gateway went from 364 to 425 MB/s. With 32 it was no quicker | On an uplink of 60 MB/s, a small file's p99 beside it rose from 0.40 to 0.51 s |
| twice the default `queue_bytes` | Not measured, since the model has no memory. At 1.4 s a batch, one tenant's ceiling rises from 335 to 670 MB/s | A gateway may hold 2 GiB of uploads |
| each part leaves at once in a batch of its own, until half that window is on its way | With files in parts, a day's p99 went from 0.80 to 0.71 s, and the median file of 8 to 32 MiB from 0.76 to 0.64 s | 2 GB of parts offered at once took 5.0 s and not 4.5, with 4% more disk |
| large files leave three more unused lanes while medium ones keep coming | The changes above had raised a day's p99 for 1 to 8 MiB to 0.97 s. It is now 0.83 s | The day's slowest large file took 3.1 s and not 2.3 |

A new gateway still has four sectors, so its first large file waits about a second for more. Opening them when a body is announced would gain only the time that the first parts take to arrive, and was not built.
