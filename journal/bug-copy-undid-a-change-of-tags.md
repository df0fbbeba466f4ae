# A copy of a named version published a withdrawn file again

**Who found it.** An independent tester, a model.

**How it showed.** A change of tags and a copy onto the same key both got 200, and the file had its old tags.

**The cause.** A copy's turn checked its source's tags only if the source named no version.

**The fix.** Every copy that carries tags now has a `Basis`, and is made afresh if they have changed. Only a copy of its own key's newest version also needs that to be the newest still.

**The test** is `a_copy_carries_no_tags_that_are_being_replaced_or_have_been`, on both databases, with `a_write_rests_on_no_tags_lock_or_bucket_that_has_changed` through S3.

**The cost.** Each copy reads its source's entry once more, in the transaction.
