# A key with limits could undercut its bucket's default lock

**Found by** an independent tester, a model, by reading.

**How it showed.** In a bucket whose default was 30 days in compliance mode, a key for that bucket saved a file with one day in governance mode.

**The cause.** A file's own retention replaced the default, as on S3, whoever sent it. But only a key with no limits may weaken the default.

**The fix.** A limited key's file gets whichever of the two lasts as long as the other and is as hard to end. If neither does, the write gets 403.
Refusing every shorter retention was rejected, since a client that asks for exactly the default is always short by the time that its upload takes. Joining the longer date to the stricter mode would make a lock that nobody asked for, and that nobody could end.

**The test** is `a_limited_key_cannot_give_a_file_less_than_its_buckets_default`.

**The cost.** Such a put makes one more read of the catalogue, and sets aside what the default needs. It gets 503 while an unread sector may have changed the default, as a put with no retention does. A multipart upload gets its 403 only at its completion.
