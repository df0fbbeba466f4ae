# Tests that failed on a slow machine

Several tests had each failed once or twice while the machine was overloaded. To find the causes, we preloaded a library that delays `fsync` and `fdatasync`, either each call or for part of every few seconds.
In each case the system did what its guides say, and the test assumed more.

## Honest nodes that failed a window

`a_leaked_beacon_earns_no_pass` has windows of two slots, which leave about a second to seal a segment, sync it and commit it. With 400 ms added to each of a node's syncs, both honest nodes failed windows
at the start of the test, as they had under load. The seals were those of the file that the test saves before its conspiracy begins, and they really were late.
The test now waits for those seals first. It excuses an overdue seal before the conspiracy, which it did not before. It excuses no other fault, and none afterwards. It passed with the same delay.

The scenario `absence` of [the check](promise-check.md) has windows of two seconds. With all syncs stalled for 1.3 s in every 4.3 s, unharmed nodes failed windows at f3a18aa, and the ledger gave late seals as the reason.
In one such run at ae98fd4 none did. So the symptom is older than the fixes between those commits. One of them does add to the risk: the table's mirror makes a third sync before each commit.
On `production` a node has at least a quarter of a window, which is 450 s.

The usual windows of six seconds have more room. With all syncs stalled for 2 s in every 5.3 s, 16 of 18 tests passed, and none found an honest node faulted. The other two had an upload refused.

## Pads that were lent beyond the ration

`nodes_that_are_offered_twice_what_they_can_seal_refuse_the_excess_and_are_not_faulted` compared the pads that a node had lent with its ration. But a pad stays lent while its seal is checked, and [only unsealed segments count](seal-ration.md).
The test now counts the segments that have no commit yet. `a_segment_counts_against_the_ration_until_it_is_sealed_and_not_until_it_is_checked` checks the rule exactly, with a ration of one.
The guide and the metric's help had the same mistake.

## Uploads that got `SlowDown`

A small upload is refused once it has waited two seconds for a pad. These tests used up the pads themselves, and then took a refusal for a failure.

- `a_read_only_gateway_under_load_fails_no_read_while_nodes_die_and_hang` sends 32 files at once before it begins, and `files_in_sqlite_outlive_their_term_for_one_charge_through_kills_and_rebuilds` and its twin upload until three files share a sector.
  In those two setups alone, they now send a file again after `SlowDown`, and after no other error.
- `objects_and_multipart_uploads_behave_as_in_s3` sends small files beside one of 80 segments, and failed with five networks on four cores. We have not reproduced that, and the test is unchanged.

`Rig::save` still fails at the first refusal.

## Races in the rig

We found these two by reading, and have not seen them fail a run.

- A port for a further member was only known to be free at one moment, so another test could be given it before the member had started, or while it was down. Ports are now claimed as a devnet's are.
- A process takes its pid file before it listens, so a test that asked for its metrics just after a restart could be refused. The rig now waits for a running process to listen.

`seals_that_the_ledger_stops_listing_leave_the_queue_and_are_neither_stored_nor_committed` once got `Busy` for its last batch. A node says that while a late seal runs, and an abandoned one runs until its thread next looks. The test now waits for that.
