# Simulating the gateways

**The problem.** Leases, rebuilds and renewals were tested only through whole processes on real time. A test of two terms takes about four minutes, tries one schedule of faults, and cannot be repeated exactly.

**What runs.** `tools/storesim` has two real gateways below their S3 layer: the store, the archive with its planner, the client, and an SQLite catalogue. They use the real ledger, behind a sequencer that makes a block every 100 ms. Each gateway has a tokio runtime of its own with a paused clock, which the run steps by 10 ms. Dropping the runtime is a crash, and not stepping it is a pause. Each disk operation takes 3 ms before and after, so a crash can fall between a commit and its reply.

The product has two seams for this: a transport under `net::Client`, and a switch that has a thread do its own blocking work.

## Making a seed repeat

| option | why not, or why |
|---|---|
| Pass a generator and a clock to all that needs one | It misses the order of hash maps and the branch that `select!` tries first, and touches most files |
| One runtime for everything | No way to end only one gateway's tasks, or to stop only its clock |
| **Define `getrandom` and the wall clock in the simulator, and give each seed a process** | Chosen. The product is unchanged. It takes some `unsafe` in the tool, and works only on Linux |

At first `--trace` changed the run, because setting up logging drew on the same randomness. So logging is now always on, and only its destination differs. A test compares a traced run with a plain one.

## Figures

These are from the development profile, on eight cores of a machine that was running other tests.

| | runs | time | CPU for each | failed |
|---|---|---|---|---|
| a minute of faults | 300 | 45 s | 0.9 s | 0 |
| over two terms | 40 | 32 s | 4.6 s | 0 |

The 300 runs had 19,083 acknowledged writes, 30,587 answered reads, 587 crashes, and 558 catalogues lost or put back old. At that rate 32 free cores would do about 2,000 a minute, which has not been measured. It has found no bug in the product.

Each planted bug was applied by hand and run with its patch's options. The last column counts only the checker that the patch is named for.

| planted bug | seeds that caught it |
|---|---|
| A rebuild charges again for what the usage file has counted | 100 of 100 |
| A rebuild skips a sector's last segment | 81 of 100 |
| A slow write is refused, and saved all the same | 45 of 100 |
| A gateway answers on an old confirmation of its lease | 6 of 100 |
| No file is renewed | 8 of 8 |
| A tombstone is not saved again | 3 of 16 |

## What is left out

- Verifiers and nodes are honest and never down, and every verifier answers from the latest block. So no sector is unreadable, and no lease is confirmed by a verifier that has fallen behind.
- The sequencer takes the signatures of votes and beacons on trust. No seal is made or checked.
- The S3 layer, PostgreSQL, multipart uploads, conditions, tags, settings, and the quick restart of an intact catalogue. Every file is ten bytes.
- A crash loses nothing that was written to a disk.
- With terms, charges for renewals are held only to an upper bound.

So no test of whole processes has been removed. Each of those for leases or rebuilds needs one of these things, or has not been shown to be covered.
