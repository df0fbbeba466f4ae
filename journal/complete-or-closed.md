# A gateway has all of its history, or serves nothing

## The problem

Up to 0.2.1, a rebuild that could not read a sector waited for two hours, and then [went into service without it](rebuilding-with-gaps.md). Every request had to ask what that sector might hold. Each feature met each kind of ignorance, and each fix added a mechanism: [a second record of deleted buckets, and dates for unread sectors](bug-what-an-unread-sector-costs.md), [a header to ask for short listings](bug-s3cmd-got-a-short-listing.md), and [three timeouts for `lost_sectors`](bug-listed-sector-lost-sound-files.md). Several wrong answers and one loss stayed open.

The mode gave little. By default it refused every listing and every older name, so `put` and `aws s3 sync` failed anyway.

## The options

| option | verdict |
|---|---|
| Fix each open case | Tried for two releases. The list did not get shorter |
| Checkpoints of the catalogue on the network | They would confine the wait to the latest sectors. They are much more work, and need this rule for those sectors anyway |
| Stay closed until every sector is read or given up | Chosen |

## What the rule needed

**A closed gateway must keep its files.** No job ran before a gateway had caught up. Now the run that holds the key leads once a read has failed for 15 slots, or the rebuild has taken a window. It renews every sector, keeps the lease, and runs the rescue. It records its renewals in the usage file only from the next window on, because that record can raise doubts, and a short outage is no reason for those.

**A write in flight must not close a shard.** A start looked for a copy's source on the nodes, through every sector. The write's row now names its source, and the rebuild takes those pieces from the catalogue's own receipt. It does the same for the parts of a completion. A catalogue that is known to be intact lists no gaps at all: what it cannot read of its last run is left to the job that settles dead peers.

**An unclosed lane** keeps any other catalogue closed until a node returns or all three are evicted. The root over what the catalogue had recorded there is now stored beside the gap, so a second restart no longer forgets it.

**Only the ledger can say that a segment is gone.** `lost_sectors` gives a segment up once each holder has lost it or has left, and never after a wait. A silent holder counts only once it has left, because the ledger also marks a segment as unreadable if its node dies during a read.

**A doubt needs a receipt.** After giving up a sector, a gateway saves the usage file's copy before it opens. A rebuild takes in a copy's doubts before it records the copy, so one that cannot be read stays a gap. The first plan was to read the newest copy at each start, and to stay closed if that failed. But an idle gateway's own copy always looks like news, so its nodes' absence would have closed a whole catalogue.

**A second loss in a sector that was given up** [could undo a later copy](open-copy-lost-after-its-sector.md). The first plan was to raise a new doubt for each newly lost segment. That misses a segment which returns and is lost again, and it doubts every file once more. Now no write shares a piece in such a sector, so nothing later depends on it. The usage file's list of those sectors has a new name, so the first rebuild after an upgrade doubts the copies that 0.2.1 made.

**Tags or a lock in doubt** fail a read, since [a read without their headers says that there are none](open-headers-while-unread.md). An upload from before a loss [is over](bug-upload-returned-with-a-lost-sector.md).

**A loss puts absence in doubt too.** The doubts about settings, tags and locks were made for entries that end, where nothing known means that nothing is in force. An independent tester, a model, gave up a sector that held a file's first hold, and was told that the hold was off. Now each of these is doubted by its serial alone. Two cases are left out. Refusing to read or copy files with no known tags would refuse the very copy that confirms a file. Refusing uploads to every older bucket, in case Object Lock was turned on in the lost sector, would stop every lab's uploads for the sake of a few. So only buckets that are known to have Object Lock refuse them.

**Read-only mode** is the one exception. On a catalogue that has gaps or is torn, it gives the files that it has, and refuses every listing, every question about settings, tags, locks or deletions, and every answer that a name is absent.

## The costs

- While a sector is unread, plain puts and reads by version now fail too. Reads by receipt do not.
- If the nodes of a listed sector are dead, somebody must evict them before any rebuild opens.
- A gateway that has given up a sector stays closed while nothing can be saved.
- A tagged or locked file that is in doubt cannot be read until its tenant sets the tags or the lock again.
- `lanternvault ls` no longer gets a short listing from a read-only gateway.
- The job that gives late default locks stays, for the files that earlier releases saved while a sector was unread.

None of these was measured. The tests are in `crates/objects/tests/store/closed.rs`, `lost_sectors.rs` and `unclosed.rs` beside it, and `tests/network/rebuilds.rs`.
