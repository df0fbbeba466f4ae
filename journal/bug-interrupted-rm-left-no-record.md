# After an interrupted `rm`, `audit` blamed the gateway for the lab's own deletions

*This page describes the code at b1aef5fb, which has since been removed.* [A later page](checking-not-guessing.md) has the fix for what remained.

**Who found it.** An independent check found it by reading, and the test below confirmed it.

**How it showed.** `rm` was killed, or lost its link, with up to 128 deletions in flight. The gateway carried them out. Every later `audit`, `get` and `renew` then failed, saying that the lab had not removed those files.
A second `rm` did not find them, and `audit --accept-deletions` would also have excused any file that someone else had removed.

**The cause.** A deletion was recorded only once its answer had arrived.

**The fix.** Just before each request, `rm` makes and syncs a mark, `KEY.VERSION.deleting`. A success turns it into `.deleted`, and a refusal or a 4xx removes it. While it stands, the file is audited if it is listed, and is not missed if it is not.
An audit removes the mark if an up-to-date gateway still has that version and no write to it is in flight, so the file is watched again. So does a `put` or `get` of the file.

**The test** is `own_receipts::a_deletion_whose_answer_is_lost_is_recorded_and_one_that_did_nothing_is_not`. It fails without the fix.

**The cost.** Each deletion takes one sync of a folder, and is not sent if the mark cannot be made. Earlier builds ignore the mark.

## What remains

If a deletion never reached the gateway, and someone else removes that same file before the next audit, the removal is taken for the one that the lab had asked for.
`own_receipts::an_rm_that_never_arrived_does_not_excuse_a_removal_by_someone_else` shows it, and is expected to fail. The folder cannot tell that from a deletion whose answer was lost.
A refused connection could be told apart, but is not. So if the gateway dies during `rm -r`, every file that was still to go is marked until the next audit, as an independent tester showed.
