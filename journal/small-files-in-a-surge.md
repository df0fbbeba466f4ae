# Small and medium files stay out of whole-segment batches

**The problem.** Once a tenant had a segment's worth of small or medium files waiting, they left as one backlog batch of 16 MiB, on the connection that carries large files. Each of them then waited for all those bytes.
In a traced day about a hundred receipts ended together in that way, after 2.3 to 2.9 s, which set the p99. That much waited because only 16 MiB of small files, and 32 MiB of medium ones, could be on their way to nodes.

**The roofline.** A surge brings 135 MB/s, and busy nodes sign for a batch in 0.3 s. So 40 MB are on their way on average, and bursts have several times that. Any lower limit makes a queue with the network idle.

**The choice.** Only large files and parts get backlog batches. Small and medium files may each have 128 MiB on their way, in up to 256 batches. Parts keep their limit of 32 MiB, since the window of backlog batches is what adapts to a slow link.

The figures are from the planner's tests in `day.rs`, on virtual time: 16 nodes that sign in 0.3 s, where a lone file takes 0.46 s. The model has no queue on a connection, so it understates what a long batch costs. A day's figures are the worst of three seeds.

| | a day's p99: all; under 1 MiB; 1 to 8 MiB | flood of 3,000 files of 16 kB a second: p50, batches, disk bytes a byte | of 300 files of 600 kB |
|---|---|---|---|
| before | 0.87; 0.65; 1.05 s | 0.74 s, 412, 3.81 | 0.89 s, 467, 3.07 |
| no such backlogs, four times the limits | 0.74; 0.55; 0.79 s | **2.73 s**, 477, 3.61 | 1.29 s, 1,362, 3.30 |
| and a flood's batch leaves once it is full | the same | 0.54 s, 476, 3.81 | 1.30 s, 1,367, 3.33 |
| **and 128 MiB for small files too** | the same | 0.54 s, 476, 3.81 | 0.88 s, 1,362, 3.35 |
| and a lane opened for each 2 MiB that waits | 0.75; 0.57; 0.80 s | 0.54 s, 475, 3.81 | 0.83 s, 1,366, 3.35 |

Each flood lasts ten seconds. Another tenant's p99 beside them was 0.49 and 0.64 s in every row, against 0.52 s alone.

**What failed first.** Backlog batches had hidden two faults.

- A flood's batch was due early only when the *medium* queue was long, so a flood got 2 MiB in each interval, or 40 MB/s. That is the second row.
- A tenant that must leave the reserve of pads alone had no other way to send, or to have lanes opened. At twice the nodes' capacity, 66% of it was saved where 80% had been. Such files now travel as a flood's do, which gives 80% again.

**The cost.** A flood of files near 1 MiB takes three times as many batches, one for each MiB, and 9% more disk over ten seconds, since more lanes are left unfilled at its end. A day leaves up to 26 segments unfilled at once, where it left 17.
Opening more lanes ahead gained nothing beyond the noise, and was not kept.
