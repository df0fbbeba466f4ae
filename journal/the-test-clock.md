# A clock for tests that stops when the host does

**The problem.** Tests hold real processes to real deadlines of 2 s. When the host of a virtual machine takes its cores away for seconds, honest nodes miss those deadlines, and [tests fail by chance](unsteady-tests.md).
Fewer networks on each core made that rarer, and helped to make the gate take 45 minutes.

| option | verdict |
|---|---|
| Longer deadlines, or a retry | Each makes the tests weaker |
| A clock that the product is handed | The product would have a path for tests only, and Python, PostgreSQL and commonware would not have it |
| Time namespaces | Their offsets are fixed once a process has entered, and they leave out the wall clock |
| **A preloaded library, and a heartbeat** | Chosen. It is in `tools/clock`, and nextest starts each test through it |

## How it works

Each test has a heartbeat, which is an ordinary thread that wakes every 5 ms on the next of the test's cores, and appends the time to a shared file. After a beat, the test's clock keeps the real pace for 15 ms. Then it runs 1,024 times more slowly until the next beat.
So it does not matter who wakes first after a stall, and a stall of 3 s shows as 18 ms. A process that a test pauses sees the whole pause, because the heartbeat goes on.

- **The wall clock is held up too.** Consensus times itself by it, and tests of locks and expiry count seconds on it.
- **So the times of files are converted.** The lab's commands compare the time of a mark with the time at which they started, and would have taken old marks for new ones. The beats record what the test was shown at each real moment, so the library converts both ways.
- **Timed waits are repeated** until the test's clock has reached their end.
- **Other preloaded libraries go in front of it,** through `rig::preload_list`.

## What it does not cover

- Go's programs (rclone, restic, mc and s5cmd) do not call the C library, and keep the real time. So do the kernel's own timers, such as TCP's and that of `timeout`, and `select`.
- A file time that a test sets a few seconds into the future can read back differently once the real clock has passed it.
- Crowded cores do not slow the clock, because Linux serves a thread that mostly sleeps at once. So work that needs a whole core still needs cores of its own.
- Four tests keep the real clock, because they race a real seal, which would go on while the clock was held up by another core. `.config/nextest.toml` names them. A stall can still fail them.

`cargo xtask test --stall-every=60` stops the other tests, with all that they have started, for 3 s in every minute.

## What we got wrong, and what we rejected

- **The first version showed a stall as 76 ms.** A node in a test with slots of 50 ms then refused a lane, on cores that were also crowded. Nodes compare a seal's duration with its processor time, so either could have been the cause.
- **The first version froze whatever a test left running,** since the heartbeat ended with the test. Such a process now gets the real pace back.
- **We expected crowding to slow the clock.** It kept the real pace while computing tests got an eighth of a core.

A heartbeat of lower priority does slow the clock on crowded cores. These are its paces with six networks on four cores, beside other people's compilers:

| the heartbeat's nice value | 0 | 14 | 19 |
|---|---|---|---|
| the clock's pace | 1.0 | 0.88 to 0.98 | 0.52 to 0.85 |

We kept 0. A test whose own load fills its cores would otherwise stretch its own deadlines, and so be weaker. With 19, the networks also used a quarter less of the cores.
