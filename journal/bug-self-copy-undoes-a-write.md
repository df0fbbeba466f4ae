# A change of metadata undid an upload or a deletion

**Who found it.** An independent tester. We found the two cases with tags while fixing it, and a second tester found the copy in parts, and the case of `renew`.

**How it showed.** One client overwrote or deleted a key. While that write waited for its receipt, another copied the key onto itself, which is how rclone, s3fs and the AWS CLI change metadata.
Both were acknowledged, and the key then had its old bytes. The new ones were left as a hidden version, which is not renewed. It happened in 40 tries of 40, with no fault, and also with `x-amz-copy-source-if-match`.

**The cause.** A copy read its source before it took its turn, and saw no write that was in flight. It then took a later serial with no condition.
In the same way it could carry old tags past a change of tags, and a change of tags could go to the version that a copy in flight was about to hide.

**The fix.** A write that is made from its own key's newest version now names that version, and the tags that it carries over. The transaction that gives it its serial checks that these are unchanged, and that no write in flight can change them.
If not, the gateway reads the key again and starts afresh. This holds for a copy onto itself and for a change of tags, unless the client names a version. A copy to another key is a read followed by a write, as before.

Clients copy a large file in parts, which is several requests. An upload now records the version that it copied a part from as its own key's newest, and its completion is judged in the same way.
The gateway cannot make those parts afresh, so the completion gets 409, and the client must start again.

`lanternvault renew` copied the version that it had listed, on a condition that a change of metadata does not fail. It now copies the newest.

**The tests** are in `tests/network/self_copies.rs`. Four hold the first write in flight by halting the ledger, one copies in parts, and one renews.

**The cost.** Such a request waits for the other writes to its key, and gets `SlowDown` after 20 s. A copy with a condition on its target gets 409 at once, like any conditional write. The catalogue has one more column.
