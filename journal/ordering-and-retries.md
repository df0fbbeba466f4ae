# Ordering writes, and joining retries

**The problem.** A save takes most of a minute on `production`, and boto3 gives up after 60 s and sends the file
again. Saves finish in any order, and a rebuild finds them in yet another. An acknowledged write must never be undone
by an older one, and a retry must not pay twice or start its wait afresh.

## Order

| option | why not |
|---|---|
| the order in which saves finish | a rebuild cannot see it, so a key could change its value |
| the place in the ledger | segments move between sectors, and sectors have no common order |
| one write to a key at a time | n writes take n receipts, and a deletion queues behind a large upload |
| the wall clock | it jumps |
| **a serial, taken when the body has been checked, and saved in the entry** | chosen |

The greatest serial wins. A write that begins after another was acknowledged has a greater one, and of two that overlap
either may win. The count is [in the catalogue](sharing-a-catalogue.md). At start it goes on from the greatest in the catalogue, which by then has every entry, since the
old sectors are closed first ([catalogue](catalogue.md)).

A conditional write cannot be judged while an earlier write to its key may still land. It gets S3's own
`ConditionalRequestConflict` rather than a wait of a minute.

## Retries

A retry is a write with the same key, bytes and headers. The obvious rule, to join any such write in flight, is wrong. Send
A and hang up, have B acknowledged, and send A again: it would join the first A, be acknowledged, and stay hidden behind B.
So only a key's newest write can be joined. Conditional writes never join, or two clients could take one lock.

A client backs off before it retries, and a save may finish in that gap. So a save that nobody heard of stays joinable for a
minute. Beyond that, the same bytes are a new write, though [a cheap one](stock-clients.md#not-paying-twice).

## Stage first, or stream through

We meant to stream each body straight into segments. But whether it is a retry, and whether its checksum is right, are known
only at its last byte.

| for a file of n whole segments | stream through | **stage, then pack** |
|---|---|---|
| segments paid for by a wrong checksum, a hang-up or a retry | up to n | 0 |
| who pays for those | the gateway, as often as a hostile tenant likes | nobody |
| a slow client holds | a segment of the queue's memory | disk |
| while the network is behind | the body stalls, and boto3 times out | the body is taken in |
| time to receipt | the longer of sending and sealing | their sum |

These follow from the designs, and only staging was built. Bodies up to 64 KiB stay in memory. Larger ones go to a file that is
never synced, and are hashed again on the way out. They can also wait there for a full queue, which would otherwise refuse a burst
of megabyte files after a few hundred. The loss is on slow links, for single bodies of many segments.
