# A shorter gate

[Five networks on four cores](a-denser-gate.md) describes what came after this.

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

## The result

From a fresh clone of 99a641d4, with Debian's packages already installed, `.ci/run` took 20 minutes and 25 s. That misses the limit of 20 minutes. About 4 went to the build, the lints and the installs.
When we looked, 40 to 50% of the CPU was idle, so a density between three and four to a group should close the gap. We kept three, since a run that is refused costs more than a minute does.

| seconds | the slowest ten |
|---|---|
| 314 | `nodes_that_reseal_on_demand_fail_every_window` |
| 199 | `no_answer_is_wrong_and_nothing_is_deleted_when_all_verifiers_are_rolled_back` |
| 189 | `a_liar_and_a_verifier_that_is_cut_off_cannot_keep_a_deposed_gateway_answering` |
| 183 | `reads_outlast_a_halt_of_any_length` |
| 181 | `a_lab_without_credit_is_warned_and_can_rescue_its_file_in_the_grace_period` |
| 177 | `files_in_postgres_outlive_their_term_for_one_charge_through_kills_and_rebuilds` |
| 176 | `files_in_sqlite_outlive_their_term_for_one_charge_through_kills_and_rebuilds` |
| 172 | `every_promise_holds_in_a_short_storm` |
| 156 | `the_production_profile_saves_and_reads_a_file` |
| 141 | `files_and_deletions_are_kept_while_nothing_can_be_saved_and_files_are_charged_for_later` |

Two of 1,604 tests failed in that run. A planted bug no longer applied. And `gateways_that_die_or_freeze_under_load_give_no_wrong_answer` waited in vain for a takeover, with SQLite's lock held by the frozen gateway.
The test means to freeze it between writes. We first blamed a thread that ran on after `SIGSTOP`, and made the test wait until all had stopped. An independent check found the likelier cause: the test probed the lock with `SELECT 1`, which succeeds beside a writer. It now asks for the write lock. We did not reproduce the failure.

## A test that failed by the luck of a draw

`put_gets_new_replicas_for_a_file_that_can_be_read_but_is_not_proved` passed in five runs of the suite on lanes, and failed in the next two. It makes a file's three holders late, and expects `put` to get sound replicas.
The new receipt named the same three nodes. A gateway opens sectors and lanes in advance, and it judged them only by its own probes, which late nodes answer.

A lab would meet the same error, so we changed the product and left the test as it was.

| option | verdict |
|---|---|
| `put` sends the file again, at most twice | Not enough: the test still failed 2 times of 25. We had taken the draws for independent, at one in twenty. Six nodes in three regions make only eight trios, and a new network's first sectors probably all go to the first nodes with pads |
| The gateway also avoids a sector none of whose nodes is passing, and `put` waits eight slots for that | Chosen. The gateway's review every three slots had that answer already. It learns late, so `put` must still send again |

With both changes, none of 104 runs gave that error. Three failed otherwise, on a machine with a load of up to 850: one found its proofs out of date, and in two a process did not start, probably because its binary was being rebuilt.

`put_sends_a_file_again_if_its_receipt_names_only_replicas_that_fail` forces the case, and fails with the same words without the change. `renew` still gives the error, and a stock client's file waits for repair.
