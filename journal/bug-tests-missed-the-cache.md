# The read cache, and three fixes, were hardly tested

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A review found that the network tests ran without the read cache, which is on by default. The change that stops batches from going to a node that has just failed to answer had no test. Two other tests had not been seen to fail.

**The cause.** Many tests read a file, harm its nodes and read it again, which shows something only if the second read goes to the nodes. So the rig still has no cache by default.

**The fix** is more tests. They found no bug.

- `read_cache::a_cached_file_is_not_served_once_it_is_overwritten_or_deleted_or_to_a_revoked_key` first makes sure that each file is served from the cache.
- `read_cache::the_cache_hides_a_loss_from_no_audit_and_from_reads_only_for_a_while` kills every node under a file that is being read without a pause.
- `no_batch_spends_its_tries_on_a_node_that_has_just_failed_to_answer` runs the planner on virtual time.

The last of these fails without its fix. So do `verifiers_on_either_side_of_a_hand_over_do_not_agree_about_a_lease`, if the answer's epoch is always 0, and `an_upload_whose_folder_is_gone_is_not_completed_from_the_parts_on_the_nodes`, without the look at the upload's folder.

**The cost.** None.
