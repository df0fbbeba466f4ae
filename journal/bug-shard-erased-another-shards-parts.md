# A second shard in the same `shared_dir` erased the first one's parts

**Found by** an independent tester, a model. The second shard started without complaint, deleted an acknowledged part of the first one's upload, and showed its access log to a tenant of the same name.

**The cause.** `data_dir` and the catalogue record whose they are, and `shared_dir` did not. A gateway sweeps every spooled upload that its own catalogue lacks.

**The fix.** The first gateway to join its catalogue writes its key and network to `folder.owner`, and any other stops before it opens the spool. The file is written after the catalogue has accepted the key, so a gateway with a mistaken key cannot claim a folder of release 0.2.0.

**Test.** `a_second_shard_refuses_the_first_one_s_shared_folder`.

**The cost.** Shards that share a folder today must be given one each before they are upgraded. An `access_log_dir` that is set apart has no such record.
