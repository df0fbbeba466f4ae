# Why a seal changes cores

*Roaming has been removed, since no receipt waits for a seal any more. The last commit that has it is 0558d12.*

**The problem.** Without AVX-512 the standard run's p99 was 1.9 seals, of which the protocol is 0.03 and the wait for a segment to fill 0.23. The rest was seals that run
slower together than alone. A receipt waits for the slowest of three, and the p99 is the slowest of those.

## Wrong guess: they wait for a core

[A flood's trace](flood.md#a-smaller-reserve) had shown seals waiting behind each other, so we bound each to a core that no other had claimed (5caacab). It gained nothing.
The same trace on this machine showed why: a seal waited for 0.1 to 0.2 s. It *ran* for 4.7 s on average, but for 7 s at worst, against 4.2 alone.

| p99 receipt in seals; Zen 3, whole runs in turn | | cold read's p99, s |
|---|---|---|
| as it was | 1.89, 1.81, 1.85 | 0.57, 0.28, 0.43 |
| a core of its own | 1.86, 1.98, 1.91, 1.84 | 0.83, 0.66, 0.68, 0.31 |
| that, and surplus reads at nice 15 and not 19 | 1.88, 1.93, 1.89 | 0.52, 0.33, 0.36 |

## Some cores are slow

Our reading is that such a core shares its silicon with a busy neighbour. A VM cannot see that, and nothing moves a thread that is not waiting. But a seal is the same work over and over, so it can time itself.

| runs of 80 s in turn | p99 receipt, s | in seals | a node's mean seal, s | cold read's p99, s |
|---|---|---|---|---|
| stay | 8.01, 8.12, 7.97 | 1.91, 1.94, 1.90 | 5.0 | 0.61, 0.37, 0.36 |
| move every twelve strides, so that all get the average | 8.04, 7.73, 8.35, 8.06 | 1.92, 1.85, 2.00, 1.93 | 6.2 | 0.22, 0.23, 0.27, 0.22 |
| **move only if those took 12% longer than the quickest ever** | **6.89, 7.21, 8.10** | 1.65, 1.73, 1.92 | 5.1 | 0.16, 0.29, 0.34 |

Two runs of three gained a tenth, and one nothing. Moving always evens the seals out, but at a fifth more work, for a reason that we did not find. The two numbers were not tuned.

**On a full machine it did harm.** Every lap is slow there, so every seal moved all the time. Beside huge files another tenant's p99 rose 1.76 times (429cf5a), where it had risen 1.48.
So a seal now moves only while some core is idle (780884a). That run then gave 1.05, but on a host that was a fifth quicker. [The Zen 3's next three runs](performance-before.md#the-standard-run)
were no better than before any of this, on a busier host, so the table above is all the evidence for a gain, and it is of the rule without that condition.

| how to move | |
|---|---|
| set the thread's affinity | The kernel then picks any other core, as likely as not another seal's |
| sleep for a moment | A waking thread goes back where it was |
| **go on in a new thread** | The kernel starts it on the idlest core, and ours is not idle yet |

Only the last was built. Bulk and repair stay where they are, since only their throughput counts.
