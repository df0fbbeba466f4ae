# Fixes that are written but not merged

These never went through the whole test suite, so they are kept as diffs. Apply one with `git apply --3way`, finish it, and delete it together with the `open-` pages of its bugs.

| diff | what it attempts | state |
|---|---|---|
| [lanes](unfinished/lanes.diff) | Old journals, dead sectors, and retries beside an unclosed lane | Its own tests passed. A restart before an eviction may still leave a catalogue incomplete |
| [gateway](unfinished/gateway.diff) | Doubts after an upgrade, overdue renewals, and a lone gateway that serves its fork's catalogue | Its tests passed, except the last fix's, which never ran |
| [commands](unfinished/commands.diff) | The command line, nginx, the tenants' file and races on links | Tested in part |
| [node](unfinished/node.diff) | Late seals, rot, returning and departed nodes, bind mounts, and weakened tests. It changes rules 11 | Two of its tests failed in the last run |

No cost has been timed for these, or for the fixes since aff6bc6d.
