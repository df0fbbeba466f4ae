# A lane whose nodes were all away stopped every upload

*This page describes the code at b08ee0dd, which has since been removed.* [A later page](complete-or-closed.md) has what replaced it.

**Found by** an independent tester, a model, who killed everything and kept three of ten nodes away. They held only an unused lane. Every put got 503 for the 50 s that the tester waited, and `status` warned of nothing. Release 0.2.0 resumes in 5 s.

**The cause.** [A verifier that has restarted withholds a lane's tip](bug-late-witness-of-a-lane.md) until one of its nodes answers, and a starting gateway waited for every lane to close.

**The fix.** The verifiers are as strict as before. A gateway waits 10 s for a lane, and then goes on without it.

- A catalogue that is known to be intact has every acknowledged write. It leaves its last run to the job that settles dead peers, so only that run's unanswered writes stay in flight.
- Any other catalogue takes the sector for [unread](rebuilding-with-gaps.md), including the segment that the lane may have begun.
- An entry whose piece is not found is not dropped while such a lane may hold the piece, and `lost_sectors` gives no such lane up.
- `status` names the lane's sector and nodes.

We rejected letting the lane's owner vouch in place of its nodes. A gateway is often put back from the same snapshot as the verifiers, and the loss would return.

Another tester, also a model, read that change and found two faults in it, which tests confirmed.

- A catalogue that had recorded all of a dead lane stayed incomplete after the nodes were evicted. The gateway now remembers what it had recorded there, and compares that once the lane has closed.
- A retry of an unanswered write joined it, and so waited for the lane too. After two attempts to close the lane, such a retry now makes a version of its own.

A third reader, again a model, found three faults in those two changes.

| fault | fix | test |
|---|---|---|
| Letting a retry pass erased the write's fingerprint. That alone shows a bucket's deletion to be one, so a file could be saved in a bucket whose deletion might still land | A bucket's own entry keeps its fingerprint | `a_deletion_that_cannot_be_settled_still_keeps_files_out_of_its_bucket` |
| An old catalogue could read back part of a batch from such a lane. After a restart it took that for its own work, dropped the gap, and called the other files absent | It trusts no sector that already has a gap | `a_lane_that_was_read_back_in_part_is_not_taken_for_one_that_the_catalogue_filled`, which sets that state up by hand |
| The bookmark never passed the dead lane, so its gap opened again at the next start | It passes the lane once that has closed and is found whole | `a_catalogue_that_has_all_of_a_closed_lane_stays_complete_after_a_restart` |

**The tests** are `uploads_resume_after_an_outage_although_the_nodes_of_an_unused_lane_stay_away` and those in `crates/objects/tests/store/unclosed.rs`.

**The cost.** Such a start takes 10 s longer. Until the lane closes, a key with an unanswered write gives conditional writes 409, and a request that waits for the writes in flight under its prefix is refused. A repeated change to the bucket itself waits. If the lane turns out to have kept a write that was sent again, both versions are saved and charged.

**What remains.** A catalogue is not known to be intact after its machine has rebooted, or if several gateways share it. Its gateway then waits as for any unread sector, by default until the network would repair one, and goes into service incomplete until a node returns or all three are evicted.
Nothing in reach tells that case from one in which the catalogue and the verifiers were put back to just before a receipt. `an_unused_lane_that_cannot_close_hides_no_file_after_a_reboot` is expected to fail.
If that gateway restarts again before a used lane's dead nodes are evicted, it forgets that it had all of the lane, and the sector must be named in `lost_sectors`. `so_does_one_that_was_restarted_before_the_lane_closed` is expected to fail.
The catalogue could store the lane's root beside the gap. That changes its schema, and has not been tried.

A repeated completion of a multipart upload waits for the lane. The first may still land, and an upload must be completed only once. `a_completion_that_cannot_be_settled_can_be_sent_again` is expected to fail. So is `a_change_to_a_bucket_that_cannot_be_settled_can_be_sent_again`, since a bucket's own entry keeps its fingerprint.

A handover waits for the lane too, since only the old committee can give its tips. To the verifiers an unused lane looks the same as one whose receipt they have forgotten. Evicting the three nodes ends the wait.

Verifiers have since learnt to [tell a restart from a restore](restart-or-restore.md). So a lane stays unclosed only after their machines have rebooted, and one command then closes it.
