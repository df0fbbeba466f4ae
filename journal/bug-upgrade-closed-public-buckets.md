# An upgrade closed public buckets

**Found by** an independent tester, a model, who upgraded two gateways of release 0.1 on a network that was over a term old.

**How it showed.** A public file gave 403, and its tags, its bucket's ACL and the list of buckets gave 503.

**The cause.** [An earlier fix](bug-backup-from-a-term-ago.md) doubts a catalogue that has not served for a term. A migrated catalogue has no record of when it served, so it seemed that old.

**The fix.** Its files date it too. No upload or renewal pays for more than a term ahead, so a catalogue with a file that is still paid for has served within a term.
Dating every catalogue by its migration was rejected, since an old backup would then be believed.

**The test** is `nor_does_one_from_an_earlier_release_that_has_saved_a_file_within_a_term`.

**The cost.** One query at such a start.

**What remains.** A catalogue that lists no paid file at all is still doubted, since nothing in it gives a date. Its tenants must then make their empty buckets and set their settings again. `a_catalogue_from_an_earlier_release_doubts_nothing_although_it_lists_no_file` is expected to fail.
