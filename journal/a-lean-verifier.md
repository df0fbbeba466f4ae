# A lean verifier

At full size (20 million sectors, 60 million replicas) a verifier's ledger took 15.9 GiB, and the process about 20. From a kill until it judged again took 80 to 100 s, of which loading the checkpoint took 56.
The targets were 5.5 GiB and 15 s, with no change to the rules, the state digest or the stored pages.

## Where the bytes were

| table | bytes a replica, in memory | at full size |
|---|---|---|
| data roots | 159 | 8.9 GiB |
| sectors | 91 | 5.1 GiB |
| holdings | 24 | 1.4 GiB |
| endings, and the rest | 10 | 0.5 GiB |

**The roofline.** Proofs need each replica's commitment, and the rules need each sector's root. That is 128 bytes a sector, or 2.4 GiB, if neither a proof nor a rule is to wait for a disk.
A restart that checks every byte must read 12.8 GB, which takes 10 s at the 1.3 GB/s of this machine's disk.

## What each change gained

    lanternvault verifier check-backup FILE --network NETWORK      # FILE is the checkpoint of a verifier that the storm has seeded

That command loads a checkpoint as a restart does. Each figure is one run, on eight cores of a very busy machine, so trust the memory and not the times. The last build of each size is a development build, whose decoding is slower.

| | peak memory | load, from memory | load, from a cold disk |
|---|---|---|---|
| a fifth of full size, before | 3.20 GiB | 12.4 s | 6.9 s |
| with packed rows, and eight threads | 2.47 GiB | 9.8 s | |
| and with the data roots on disk | **0.74 GiB** | 8.4 s | 3.7 s |
| full size, with all three | **3.26 GiB** | 9.2 s | |

The times were taken minutes apart, under different loads. The threads were not measured apart from the packing.
Connections to 3,000 nodes were earlier measured at 1.3 GiB, and a peak hour's batches estimated at 0.9. That makes 5.5 GiB, with nothing to spare. **Neither that sum nor the time from a kill until a verifier judges has been measured at full size.**

## Packed rows

A [packed page](../crates/ledger/src/state/packed.rs) keeps hashes whole, and of each number only the low bytes in which its rows differ. An owner's key becomes a number. A write changes its row in place, and a page is laid out again only when a number outgrows its column.
A property test holds every read, page and change to those of the plain table.

| option | why not |
|---|---|
| Unpack a page when a rule touches it, and keep references | Callers' questions touch random pages, so the unpacked ones would need a cache and a bound. Reading by value needs neither |
| Pack the hashes like the numbers | Real hashes never repeat. The storm's do, so its figure would have been false |
| Eight-byte keyed fingerprints in place of commitments | It saves 1.3 GiB, but proofs would rest on a new argument, and rules on the disk |

**It costs** unpacking on each read, and a shared lock for the owner's key. That was not measured on the path of proofs. The storm's sectors have no faults or repairs and end in order, so an old ledger's rows will be wider:
by arithmetic up to about 20 bytes a sector, or 0.4 GiB.

## Data roots on disk

The ledger keeps [which sectors have roots](../crates/ledger/src/state/data_roots.rs), and the roots that no checkpoint has yet. A row is written once and removed once, so the digest never needs a stored one, and any version of a page that has a row has it right.
The ledger still does no I/O: the verifier reads the page, checks it against the manifest, and puts it into a clone. What a checkpoint overwrites stays in memory for eight checkpoints, for peers that are fetching an earlier one.

A read that fails or is wrong is given to nobody. A caller is told to ask again, an inspection waits, and the verifier loads its checkpoint again, which fetches the damaged pages from its peers.
In a small storm we flipped bits under a running verifier, and made a backup. It found the damage, fetched 54 pages and went on, and no node was faulted.

**It costs:**

- The file is now a running verifier's only copy, apart from its local backup. So it scrubs those pages once a day.
- One bad page takes a verifier out for as long as a restart, and for a copy of the damaged file. Mending the page in place would avoid that, and would be a second way to recover.
- A read waits while a checkpoint is being written, since the file has one connection.

**A mistake on the way.** The load scanned the table, and reads go through its index. A file with a damaged index would have passed every load and failed every read, for ever. The load now looks pages up as reads do.

**Not built: skipping the roots at a restart,** with their digests in a second table. It would read 5 GB in place of 12.8 from a freshly seeded file. In an old file the tables' pages alternate, and reading ahead fetches all of them anyway.
The roots would need a file of their own. That is the next step if 15 s is missed on a slow disk.

## Each signature once

A lock certificate was checked when a node showed it and again in its block, a vote when it arrived and again in its block, and a batch's header once for each node. Now a ledger's clones [remember](../crates/ledger/src/rules/precheck.rs) the hashes of
the last 65,536 or more signatures that they found genuine, each with its whole statement and author. That replaced the set that lasted for one block.
New certificates [share a pairing check](../crates/verifier/src/certificates.rs) under random weights. In an earlier benchmark one took 0.89 ms, and each of sixteen 0.21. The thread rests for 5 ms after each group, so an idle verifier adds no wait. A thread decodes the network's key once, which saves 0.07 ms a check.

    cargo xtask storm --nodes 300 --replicas 100 --slots 9000 --cheaters 0 --real-nodes 3 --accounts 1000 --appends 200 --sample 21

**The target of 2 ms a batch is missed.** With development builds on 12 cores, one run each, a verifier took 1.17 cores before and 1.05 after, and 0.14 with no batches. So a batch went from **5.1 ms to 4.6**. The changes were not measured apart, or in a release build, or at 833 batches a second.
At this rate groups are of one or two, and each lane has four batches for each certificate in a block, so both changes should gain more at the peak. The certificates now take 14% of the samples, and the serving and blocking threads 78%. The calls and their wake-ups are the next bottleneck.

An earlier prototype also took a node's TLS connection in place of its signature on a commitment, and made every certificate wait 20 ms. We took neither.
If a group has a forgery, each of its callers checks its own certificate on another thread. So a liar can undo the gain, but cannot make one thread check them all.

## No fixed ceilings

Nodes count among a server's strangers, and 12,288 connections were enough for about 4,000 of them. The limits on strangers' connections and bytes, and on waiting calls, now [grow with the ledger's nodes](../crates/verifier/src/serve/room.rs).
Each node's question made and hashed the whole directory, and now only the pages whose nodes have changed are made again. No network of over 3,000 nodes has been run.
A node's own copy of the directory, which readers use when there is no ledger, still lists at most 8,192 nodes.
