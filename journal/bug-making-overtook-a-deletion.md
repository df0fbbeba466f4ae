# Making a bucket could overtake its deletion, and so keep its old settings for a while

**Who found it.** A reading of the code, after an independent check asked whether CreateBucket can answer 200 for a bucket that then does not exist. It cannot: a bucket that exists is reported without a write only if no write to it is in flight, and otherwise the making outranks the deletion.

**How it showed.** A public bucket's deletion was in flight, and a later CreateBucket was saved first and answered 200. Files could then be saved in what was meant to be a new, private bucket, and anyone could read them until the deletion landed.
In the same way a plain making could overtake a public one, or land between a public one's look at the bucket and its turn. A private bucket then became public.

**The cause.** A plain making leaves a bucket's settings as they are, and took its turn without regard to the writes in flight. Nor did it fail the condition of a public making, which looked only at the settings.

**The fix.** A making waits for its bucket's deletion, as a file does. If the bucket is absent, it waits for any other write to it. A public making is judged again at its turn, and starts over if the bucket now exists.

**The test.** `making_a_bucket_overtakes_no_write_that_decides_its_settings`, on SQLite and on PostgreSQL.

**The cost.** Such a CreateBucket takes two saves' time and not one. If the earlier write is stuck for 20 s, it gets 503 `SlowDown`.
