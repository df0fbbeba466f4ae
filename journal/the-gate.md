# A gate in about a quarter of an hour

**The problem.** `.ci/run` took 49 minutes on 32 cores at b1aef5fb. About 430 tests each start a network, and each reserved four cores, so eight ran at once and mostly slept. Lints, installs and the build ran one after another, and the longest test ran last.

## What we tried

All on one VM of 32 cores with AVX-512.

| | what happened |
|---|---|
| 32 networks at once, not pinned | Every role starts threads for each core that it can see, about 1,000 for a network. The machine had 32,768 process ids, and within six minutes new networks failed with `EAGAIN`. |
| 32 at once, each pinned to a group of four cores that it shares with three others | The tests took about 17 minutes, although other work had a quarter of the machine. Run queues reached 290 threads on one group. One test was refused its first upload, because starved nodes lent no pads. |
| **24 at once, three to a group** | Chosen. The figures are below. |
| one core for each network | Not tried. A browser or a large upload would have no room for its burst. |

We had guessed that a network needs the 0.4 of a core that it uses when idle. One under test needs 0.7 to 1.

The other changes:

- The networks' folders are in memory in CI. Starting consensus syncs the whole file system, and on a disk that builds were also writing to, one sync stalled for over 30 s. No test depended on a real disk: those of power loss intercept the calls.
- Clippy has its own folder, so it runs beside the build and the installs.
- The heavy tests start first, on whole groups, and then the networks that live longest.
- `cargo xtask test NAME` builds only the test programs whose source has that name. It still names the whole workspace, since otherwise dependencies get other features and are built again.

A page of the journal may name files that have since been deleted. Such a page says which commit it describes, and the test of the documents then checks only its links.
