# A read by version shows no tags and no lock while a sector is unread

*This page describes the code at b08ee0dd, which has since been removed.* [A later page](complete-or-closed.md) has what replaced it.

**Open. Found by** a model, by reading the code.

**How it shows.** While an unread sector may have changed a version's tags or lock, `GetObject` and `HeadObject` leave out `x-amz-tagging-count` and the `x-amz-object-lock-*` headers. They also do so for tags or a lock that are in doubt. A client that goes by these takes the file for untagged and unlocked. Asking for the tags or the lock itself gives 503, and the lock stays in force.

**Why it stays.** The gateway cannot know the true values, and S3 has no header that says "unknown". That leaves three answers.

| answer | what is wrong with it |
|---|---|
| Refuse the read | A read by version is the only way for a stock client to get an older file in that state, and to confirm one that is in doubt |
| Give the last known values | They may be false, and could show a hold that has been removed |
| Leave them out | It looks like none. S3 does the same for a key that may not read tags or locks, so a careful client asks for them |

**The test** `a_read_by_version_counts_the_tags_or_fails_while_a_sector_is_unread` is expected to fail.
