# `put` took 0.9 GB for 14,000 small files

**Who found it.** An independent tester, a model.

**The causes.** There were three.

1. Up to 12,000 files are begun at once, and each held the memory of all its steps while it waited for a turn.
2. An upload gave up its turn after 5 s with no answer, so that a tenant that waits for seals could have thousands in flight. A gateway that was only slow looked the same, and each further upload took a connection.
3. Files were read on up to 512 threads, and each kept a few megabytes.

| build | peak memory | threads at the end | seconds |
|---|---|---|---|
| before, a release build | 881 MB | 224 | 53 |
| steps allocated when they run, and turns given up only if no upload at all is answered | 1,744 MB | 516 | 56 |
| the same with at most 32 threads for files | 269 MB | 36 | 53 |

Each is one run on three busy cores that also ran a devnet with three nodes. The last two are test builds, and the second shared its cores with a compiler, so the rows show the trend and no more. The memory is `VmHWM` of the process.

**A wrong guess.** We first blamed only the first two causes. The second row showed that the threads mattered most. We did not measure the bound on threads by itself.

A tenant that waits for seals, or a gateway that answers nothing, can still have 12,000 uploads in flight. That case was not measured.
