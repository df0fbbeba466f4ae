# Rebuilding with gaps

*This page describes the code at b08ee0dd, which has since been removed.* [A later page](complete-or-closed.md) has what replaced it.

A catalogue is rebuilt from the entries on the network. An independent check found two ways in which the network does not have them all. No timings were taken for this page.

## A sector that cannot be read

**The problem.** One sector whose three nodes were down, or one lost segment, kept the gateway at 503 for every tenant. Each attempt also began again from the first sector, and a full-sized rebuild
takes weeks. Our only test killed every node and expected a refusal, so it held the old behaviour in place. No test had one dark sector beside readable ones.

Entries are packed in order of arrival and encrypted, so nothing outside a sector says which keys it holds. Any key that was last written before the rebuild may have a newer version or a tombstone there.

| option | flaw |
|---|---|
| wait for every sector | one sector hides all files |
| skip the sector | a missing file gets a 404, and an old version passes for the newest, in silence |
| refuse every key that might be outdated | that is every old key, so the same as waiting |
| save each entry in two sectors | a second append for every write, and both can still be dark |
| **serve what is known with a warning; refuse to say "absent", and refuse writes that depend on an old key** | stock clients do not show the warning, and those that probe before they upload get a 503 |

The line is drawn at what becomes permanent. A marked read can be repeated later. A copy, a renewal or a conditional write would turn an outdated version into the newest.

**Resuming and retrying are one mechanism.** A rebuild lists its work in the table `gaps` and moves the bookmark at once. Each sector that is read deletes its row, or narrows it to the segments that failed,
so a retry fetches one lost segment and not its 255 neighbours. Silence from the verifiers is never taken for a gap.

**Merging** needed almost nothing, since recording is independent of order. Two things were not safe as they stood. A serial was kept above every *recorded* one, but the clock alone kept it above unread ones, so accepting
a gap moved serials two days ahead of the clock. That was [not enough](bug-serials-given-out-twice.md), and they now come from the ledger's time. And a delete of an absent key wrote nothing, which would have let the unread file appear afterwards, so it now writes a tombstone.

A gateway that takes over from a dead peer has no such doubt, since every acknowledged write is already recorded. It only keeps that peer's unanswered writes in flight.

## Entries whose terms have ended

**The problem.** A tenant's spending was the sum over its entries, so a rebuild gave back the price of every file that had ended. We had noted this as a limit and left it. The tests of endings never looked at usage.

| option | flaw |
|---|---|
| a running total in every entry | lost when a tenant's last entry ends, and wrong when an earlier write is withdrawn |
| save totals as entries of their own | they end too, can be in a dark sector, and cost a segment |
| write totals into the tenants' file | the gateway would keep rewriting the secrets, and race with whoever edits them |
| **a statement in a file beside it** | one more file in the folder that is backed up anyway |

Renewals mean that files do not end in order, so a statement cannot list "what has ended". It has the totals, the serial up to which they count, and the writes that were in flight, which they do not count.
Waiting for a moment with nothing in flight would never have covered a tenant who uploads all the time. A rebuild charges only what the statement leaves out, so an old statement is as exact as a new one
until a file that it does not count ends. None is taken while the catalogue has a gap.

## After an independent review

The review objected that the gateway began to serve names that might be stale after only 15 s, so that three paused nodes and a lost catalogue were enough for a wrong answer.
It wanted a 503 for every such name until the operator opts in. That would let one lost sector hide every other file by default, and a gateway cannot know which names an unread sector holds, so no default gives both.
The wait is now as long as the network takes to give a replica up, and the operator can set it. **A stale answer to a stock client is still possible after that time.** Only a second copy of the names, in other sectors, would end it.
