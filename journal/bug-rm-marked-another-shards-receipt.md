# `rm` at a lab's old shard marked its receipts from the new one

**Who found it.** An independent tester, a model.

**How it showed.** A lab moved to another shard under the same name, passed `--tenant`, and deleted its files at the old shard. A restore from its receipts then had no files.

**The cause.** `--tenant` compares only names, so the deletion was recorded for whichever shard's receipt had the higher version.

**The fix.** `rm` and `--accept-deletions` mark only receipts of the very tenant and gateway that the access key belongs to. Checks still cover all of that name, since a gateway could otherwise make a lab overlook its files by naming another gateway's key.

**The test** is `deletions_at_one_shard_leave_the_receipts_of_a_namesake_at_another`.

**The cost.** A file that was left at the old shard fails audits at the new one until it is deleted at the old, or its receipt is moved away.

## Three more cases

The same tester found the first two. The third made the test above fail now and then.

| how it showed | the cause | the fix |
|---|---|---|
| A file that was deleted at the new shard was restored with its bytes from before the move, and audits failed for good | The old shard's receipt outranked the deletion, and after the fix above nothing could mark it | A restore leaves that file out, and fails for it. `audit --accept-deletions --moved` then marks the old receipt too. At first that needed no `--moved`, which [caused another bug](bug-trial-copy.md) |
| With a read-only key at the emptied old shard, `--accept-deletions` marked the new shard's receipts | Such a key is not told its tenant, which was taken for every shard's | It refuses if the receipts are from several shards |
| `rm` at the old shard marked the new one's receipt | Both had given the same version number, and marks go by that number | It makes no mark beside another shard's receipt |

In the first case we did not let the later deletion win by itself. It may be of a stray copy, written at a shard that the lab has left, and a restore would then lack a live file and say nothing.

**The tests** are `a_file_that_is_deleted_at_a_new_shard_is_not_restored_from_the_old` and `nor_do_they_if_both_gave_one_version_or_the_key_is_not_told_its_shard`.

**The cost.** After a move, a deletion needs one `audit --accept-deletions --moved`, or an `rm` at the old shard too.

## A name is no evidence of a shard

A key that is not told its tenant, lists no file, and was used with the receipts of just one other shard still marked those, since the name was all that it had to go by. Now `--accept-deletions` refuses whenever neither the gateway nor a receipt says whose the key is. That replaced the two checks that guessed.

**The cost.** A read-only key for one bucket cannot accept the deletion of a folder's last file. A key that may write can.

**The test** is `a_read_only_key_marks_nothing_in_a_folder_that_has_only_another_shard_s_receipts`.
