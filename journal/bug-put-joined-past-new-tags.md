# A PUT was taken for a retry, although the file's tags had changed

**Who found it.** An independent check, with two gateways.

**How it showed.** A client hung up on a PUT, which was saved. The file's tags were then changed at another gateway. Within a minute, the same PUT at the first gateway got a 200 with the old version id, and the changed tags stayed.
Under a policy that publishes by tag, a file that the PUT should have made private stayed public.

**The cause.** A write that nobody heard of can be joined for a minute, if it is still its key's newest version. A change of tags makes no version, and only one at the same gateway ended that minute.

**The fix.** The catalogue lets such a write be joined only if its tags have never been changed. A change that is in flight already prevented it. Copies take the same path.
Every other change to a key or a bucket makes a version. A write-only key that repeats its upload still gets a 200, since it may replace nothing.

**The test.** `a_write_does_not_join_one_whose_tags_have_changed_since`, on SQLite and on PostgreSQL.

**The cost.** One more query for each such retry. A true retry that follows a change of tags makes a second version.

## A change of tags that joined another

A reading of this fix found a sibling. A change that names no version waits for a copy of the file onto itself, which would carry the old tags into the next version. It skipped that wait if the same change, with the version named, was in flight or had been made, and was then lost with a 200.
It now waits in both cases, so even a change that alters nothing waits for a write to its key, and gets a 503 after 20 s. `a_change_to_the_newest_version_joins_none_while_a_copy_may_replace_that` checks the first case.
