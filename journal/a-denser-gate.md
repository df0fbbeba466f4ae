# Five networks on four cores

**The problem.** `.ci/run` had grown [from 20 minutes](the-gate.md) to 45, and should take 20. It ran two networks on each four cores, so that a stall of the host would fail fewer of them. [The test clock](the-test-clock.md) removed that reason.

The first sections were measured on 8 cores of a VM with 32, while compilers for other work took up to half of them. So those figures are rough. [The whole runs](#the-whole-runs) came later.

## Where the time goes

| | |
|---|---|
| Every sixteenth network test | 42 tests took 2,206 s, and 1,400 s of processor time. That is 0.63 cores each, and 12 minutes of 32 cores for all of them |
| An idle network | 0.44 cores, with 13,000 context switches a second |
| By role | Verifiers 69%, nodes 20%, gateways 6% |
| Inside an idle verifier | 43% is system calls. Idle threads of its pools spend 13% yielding |
| Threads and memory | About 340 threads and 1 GB for a network. 48 networks need half of Linux's usual 32,768 process ids |
| Compiling the workspace and its tests | 2,700 s of processor time. The longest steps are the test programs `store` (419 s) and `network` (265 s) |

## What each change gains

| change | gain by itself |
|---|---|
| Six tests on four cores, in place of two | About 24 minutes. The ordinary networks need 12.5 in place of 37, and the cores are then about 90% busy |
| The storms of `chaos` and `cheat` get two cores, in place of four | About 2 minutes |
| Floods and large uploads get two cores, and the test with a slow cable gets four | It costs about a minute. See the failures below |
| Long modules first, then short ones, then tests that only compute, and then the other small ones | Not measured. The order comes from the times of about 400 tests |
| The examples are not built | Seconds |
| `cargo xtask` hides its own package's variables from cargo | Nothing in CI. Elsewhere, `ring` and all above it were built again after each plain `cargo build`, which took six minutes once |

The gate is now bound by processor time, and misses the target. More seats cannot help. It needs fewer seconds of live networks, or verifiers that idle more cheaply.

## What we rejected

| option | what we measured |
|---|---|
| A higher `opt-level` | The release build idles at 0.39 cores against 0.44, which bounds the gain, and the build would be longer |
| One or two threads for each role's main runtime | 0.40 and 0.42 cores. Tests would also meet fewer races |
| No incremental compilation | `objects` compiled in 164 s of processor time against 170 |
| No link-time optimisation inside a crate | 128 s against 170, but it is a setting of the whole profile, and would probably slow every test |
| Asking for `status` less often | One call costs 19 ms, and short commands are at most a tenth of a run. A slower poll would change when tests strike |
| A group of lighter seats for small tests, beside the networks | Tests that compute took eight times as long there, and one with slots of 50 ms failed |

## What failed

These ran with six networks and four small tests on each four cores, and a stall every 30 s. Both are among 125 tests of cheating, damage and load, and the other 123 passed.

- `put_begins_afresh_if_the_upload_that_it_took_up_is_completed_with_other_parts` waited 240 s for a part. A node that measures slow seals stops lending pads, so crowding costs a large upload far more than its share: four others took 290 to 430 s.
- `authorised_readers_who_fill_a_node_s_uplink…` faulted the node behind its cable, [as it had before](unsteady-tests.md) on crowded cores. That the cable was starved is still an inference.

## The whole runs

Both had six tests on four cores.

| run | time | failures |
|---|---|---|
| 24 cores, with every process but those of four tests stopped for 3 s in each minute | 20 min 48 s, without the build | 10 of 2,326. Each had a cause in new code or in an outdated test, and we put none down to a stall |
| `.ci/run` from a fresh clone on 32 cores, with nothing else running | 21 min 44 s, of which 4.5 were the build | 3 of 2,336. In one, slots took 0.64 s in place of 0.5, so a node logged too many lines for each window |

That node now logs less often, but slots that run so late suggest that the cores were too full. A run that fails by chance costs more than two minutes do, so we chose five tests to four cores, and expect about 24 minutes.
The 705 tests of `tests/network` took 28,200 of the second run's 35,700 seconds in tests. The longest, at 220 to 285 s, wait out terms and renewals.

## What is left to try

- **Virtual time** for the long waits for leases, terms and rebuilds. None has been moved yet, and they are the largest part.
- **Shared networks.** We estimated that sharing would save 8 s for each of about 200 tests, which is 4% of the whole. About 100 of those went to [a stand-in](commands-on-a-stand-in.md) instead, where most take 0.4 to 3 s.
- **A quicker founding.** We had blamed its 5 s on the founders, who abstain from their first ten rounds. But those slots are opened at the genesis, before any node has registered, so they ask nobody, and would take as long if they were judged.
  Releasing them at once would let ticks outrun the clock, on which leases rest. Opening fewer ahead while the ledger has no pad would be a change of rules.
