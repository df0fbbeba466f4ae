# Sharing a catalogue

**The problem.** One gateway kept three things in memory: the order of writes, which keys had a write in flight, and each tenant's reserved credit.
It could also assume that every open sector of its key was its own. With several gateways none of that holds, and any of them may be dead, or only frozen,
with appends on their way to the ledger.

## One SQL

| option | why not |
|---|---|
| a trait with two implementations of every query | two copies of the hardest code |
| an ORM, or `sqlx`'s driver for any database | SQLite must go through our page checksums, and both need one commit for many writes |
| **one text for each statement, and a connection that takes five kinds of value** | chosen |

The dialects differ in seven words of the schema and in `?1` against `$1`. PostgreSQL's planner is told not to scan, sort or hash, and a test reads both databases' plans.
Its primary keys include the columns that a listing needs, which costs about 40 bytes a name: without them a page of a thousand names would visit two thousand places in the heap.

Writers take one lock, as SQLite's do, and commit up to 256 writes together. So every transaction is serial, and there is nothing to reason about. Locks for each tenant
would let writes scale, but groups that span tenants would deadlock. We did not build that, since [the one lock](../docs/reference/scale.md#the-catalogue) does several times the needed rate.
Statements whose answer nobody needs go out with the next, which halves the round trips made under it.

## A gateway that may be dead

| option | flaw |
|---|---|
| a key for each gateway | files cannot share pieces or grants across keys, accounts must be kept level, and a rebuild needs the list of all keys |
| wait until its appends must have expired | minutes, and a frozen gateway sends new ones when it wakes |
| a fencing number in every append | the ledger would have to know each process |
| **it writes down each sector before using it, and whoever retires it closes those** | chosen |

The ledger already makes a closed sector final, so the fence costs nothing on an upload's path. Retiring is safe at any moment, which leaves the 5 s timeout
with nothing to decide but speed. Silence is counted in the observer's own beats, and beats pass the queue of writes: otherwise a burst of 10,000 uploads would get its gateway retired.

A write now costs two commits, one for its serial and one for its receipt. A serial from each gateway's clock would save the first, but a slow clock could then hide
an acknowledged write behind an older one, and conditions and credit need the transaction anyway.

A frozen gateway also has requests waiting in its sockets, whose clients have long since written elsewhere. Served on waking, they would take newer serials. So a retired gateway drops
its whole runtime, listener and all. One that is frozen for under 5 s still serves them, as any slow server would.

**A crash can leave an entry whose piece was never saved,** and proving that took a look at every sector of the key. That was slow for a restart, and would have been fatal for a take-over:
at 150 bytes a segment, 4 PB would need 70 GB in a gateway that is serving. Each write in flight now notes the oldest sector that its pieces could be in. A full rebuild has no such notes, and needs none.

## A database that may be old

A restored backup looks like the real thing, and lists gateways that seem alive. But restoring breaks every connection. So a gateway makes all its connections at the start, never makes another,
and starts afresh if one breaks. Then a gateway that is level, and that has beaten since we joined, proves that this is the database that it has always had. If there is none, the oldest
asks the network, as a lone gateway always did. The price is that a restart of PostgreSQL cuts off every upload in flight. A pool that reconnected would hide such restarts, and now and then serve an old version.

## Two catalogues for one key

Our first thought needed nothing of the ledger: close the key's sectors, and give up if new ones appear. That disturbs the gateway that was there first, and stops nobody who was frozen meanwhile.
So the ledger keeps a lease for each key. It does not check appends against it. A gateway keeps the lease once after opening each sector and before using it, alongside the wait for placement.
Either it has lost the lease by then, or the sector is there for its successor to close.

A lease is a random number, and is new at each cold start. A catalogue that knows the last one follows it at once, so an ordinary restart does not wait. An old or empty disk waits six slots.
A copy of a running gateway's disk knows it too, and so displaces the original. [Another page](stale-answers.md) says how that one is kept from answering.

## Reading before catching up

An intact catalogue has every acknowledged write, so it could serve reads at once. The trouble is to know that it is intact.

| option | flaw |
|---|---|
| read back first, and close sectors later | still needs 2f+1 verifiers and the nodes. It would save under a second |
| a mark of a clean shutdown | a backup has it too, and a crash has none |
| a count on the ledger, with the lease | is a few seconds old |
| a count beside the key file | a machine's snapshot rolls back both |
| **the last recorded version, in `/dev/shm`** | no help after a reboot |

Memory outlives a process and no restore of a disk. A living peer is better still, and needs no ledger at all.

## Parts

| where | flaw |
|---|---|
| with the gateway that got them, fetched by the one that completes | an acknowledged part is lost with its gateway |
| in the database | every byte of large files goes through its log, and behind its one lock |
| sealed as they come | [each waits for a receipt](multipart.md) |
| **a shared folder** | one more thing to run, between machines |

The tenants file has to be somewhere that outlives the database in any case. A wrong mount would show only as parts that go missing, so each folder has a random mark, and a gateway whose marks differ stays out.
It has not been run on a network file system.

## What we got wrong

- The first run of the real-process tests passed at once, against a binary that cargo had not rebuilt. Only a change of the profile's format gave it away.
- PostgreSQL answers a `COMMIT` of a failed transaction with success, and rolls it back. A `SELECT 1` goes first.
- The witness first held only the lease and the last version. A copy of the disk from halfway through catching up had both, if nothing was saved afterwards. It now names the run too, which must be level.
- PostgreSQL's client logs every parameter at `debug`, file keys and all. It is silenced, and `secrets` runs on both databases.
- A test under load did not notice a take-over that read nothing back, since a kill seldom falls between a save and its record. Another test makes the record fail first.
- An error while joining the catalogue first ended the process, which is right for a lone disk and wrong for a database that is restarting.

## TLS to the database

The link carries every file's key, and at first it had no TLS: the guide only advised a private network. No test noticed, because all of them used a Unix socket.
libpq's default, `prefer`, lets anyone on the path strip TLS, and its `require` checks no certificate. So we offer neither. TCP means a verified certificate and host name, through `tokio-postgres-rustls`.
Plaintext needs both a loopback address and `sslmode=disable`, which is enough for a tunnel. Loopback is not exempt by default, so that the tests take the same path as a remote server.
