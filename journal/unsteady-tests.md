# The tests that failed now and then

**The problem.** Seven tests had each failed once or twice, mostly with no record of why. We meant to repeat them under CI's load, which is three networks on four cores.
The host took up to a third of the CPU meanwhile, so the load was heavier than CI's and the runs were few. A pass below shows little.

| test | passed | what we learned |
|---|---|---|
| `repair_goes_on_when_one_target_dies_midway_and_the_other_restarts` | 1 of 2 | Its 503 was [a bug in the gateway](bug-unused-lanes-pin-every-pad.md), which is fixed. In the failure since, no node ever lent a pad, so the network never started. Its seal takes 1 s of a whole core, and a node rightly refuses one that takes over 1.5 s of CPU or 2.25 s in all |
| `nothing_is_lost_or_withdrawn_when_backups_are_restored_and_the_catalogue_is_lost` | 0 of 3 on shared cores, and 1 of 1 on four of its own, as in CI | No checker objected. Each time a `put` timed out before the disaster. In the one that we counted, the network sealed about 90 segments a minute, for that `put` and the other clients together. Small files go first, and whether they starved it is not known |
| `encryption_behaves_as_in_s3_on_sqlite` | 2 of 2 | It makes small copies, which [could get `SlowDown`](bug-repeated-put-gets-slowdown.md). That this failed it is an inference |
| `authorised_readers_who_fill_a_node_s_uplink_neither_fault_it_nor_shut_out_the_owner` | 1 of 2 | The node behind the test's cable was late, and failed a window. The cable needs a turn on a core for each packet, so it is still the suspect. That is not shown |
| `put_gets_new_replicas_for_a_file_that_can_be_read_but_is_not_proved` | 0 of 1, and then 1 of 1 | [Its setup was wrong](bug-excused-is-not-failed.md) |
| `files_and_deletions_are_kept_while_nothing_can_be_saved_and_files_are_charged_for_later` | 1 of 1 | Nothing |
| `gateways_that_die_or_freeze_under_load_give_no_wrong_answer` | 1 of 1 on PostgreSQL | Nothing. Its earlier failure was on SQLite |

**The three tests of a repair that is midway.** Two of them then failed in a whole run of CI, while the host took 30% of the CPU. In one, no node ever lent a pad. In the other, nodes logged seals of 1.9 to 5.4 s and stopped lending, so the upload was refused.
A node must refuse what it cannot seal in time, so we left the product alone. Three nodes that seal without a pause keep three cores busy, and these tests had a third of four. They now get four cores, as the other heavy tests do, and are otherwise unchanged.
Their margin is still thin: they cannot pass on a processor that takes half as long again for a seal.

`a_node_whose_data_is_deleted_is_faulty_within_a_window_plus_grace` failed in that run because no node lent a pad, and gets four cores too. At the same pace its seal takes about 6.4 s, of the 7.5 s allowed.

`a_node_that_hands_over_each_seal_just_before_the_call_would_fail_is_faulty` failed there as well. It needs 30 seals to queue up, but its setup made one in 2.2 s, and the node hands one over in 2.6 s. So by those rates the node never fell a window behind. It has since been changed, and [the verifiers had a bug too](bug-stalled-verifiers-never-give-up.md).

The next failure of any of them [will show its logs](bug-failures-left-no-evidence.md).

## Six failures in one run of CI

b08ed0a3 passed a whole run and then failed six tests in the next, on the same machine. CI kept the message of only one, so for the other five we know a cause that reproduces the failure, and not that it was CI's.
By the times of files that the tests left, the machine was much slower for some minutes. We later watched its host take 55% of all 32 cores for two minutes, which was about nine tenths of what we asked for.
We imitated that with real-time processes that take a share of each core in bursts.

| test | cause | change |
|---|---|---|
| Three in `cheating_tails.rs` | [Stalled verifiers never gave up on a node](bug-stalled-verifiers-never-give-up.md) | The verifier, and two tests. The dawdler's still fails if over 70% of the processor is taken |
| `a_node_whose_folder_is_the_mount_point_does_not_start_without_its_disk` | [The node recorded its mount too late](bug-mount-recorded-after-the-table.md) | The node |
| `the_dashboard_follows_a_living_network_and_checks_its_receipts` | [It watched a page that never changes](bug-dashboard-test-watched-a-still-page.md) | The test |
| `nodes_that_are_offered_twice_what_they_can_seal…` | [Other tests took the nodes' cores](bug-unharmed-nodes-seal-late.md), which is a known issue | It has cores of its own. The node is unchanged |

**We also made CI less crowded,** with two networks on each four cores in place of three. That fixes no bug, and it makes the suite gentler: two of the bugs above showed only because the cores were short.
We did it after each failure had been reproduced under the old load. The tests keep real deadlines of 2 s, so a host that takes most of the processor for minutes can still fail them.

**Failures that we saw under imitated stalls, and did not explain.** With 60% taken in bursts of 150 ms and three networks on four cores, the ledger stopped at height 50 in `verifiers_whose_links_fill_up_fault_nobody` and in `late_replayed_and_borrowed_proofs…`.
During the host's own stall, `a_dry_run_names_what_put_then_sends_and_changes_nothing` failed because its proofs were out of date.
With three networks on three cores, `put_sends_a_part_again_that_has_rotted_at_the_gateway` waited 240 s in its setup for a part to be saved. With cores to itself it takes 24 s.
