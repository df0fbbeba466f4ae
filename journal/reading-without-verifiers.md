# Reading without verifiers

**The problem.** With two of four verifiers killed and a third paused for 5 s, no verifier answered questions again. Every node was up and held every byte, and yet `get RECEIPT` failed and the gateway answered 503 for good.
A receipt named its nodes by key only, and the ledger alone knew their addresses and where repair had moved a sector.

**Why the checks missed it.** The test of reads in an outage used a reader that had already located the sector. Chaos runs bring the verifiers back before they read everything, and the receipt tests that stop the network only verify.
Nothing started a new reader after the verifiers had gone.

## Where a reader starts

| option | flaw |
|---|---|
| the three holders' addresses | Repair moves a sector because its holders have died, so these are the addresses most likely to be useless |
| nodes in the network file | The file is written before any node exists |
| unsigned addresses that the gateway adds to a receipt | A receipt would no longer fail verification on any change, and the gateway would need a second source for its own reads |
| **16 addresses in the certificate** | About 0.9 KB more for each append. At 480 million certificates that is 0.4 TB of catalogue, if every append is of one segment |

The 13 addresses that are not holders are spread over the node ids, and are different for neighbouring sectors. If three quarters of the nodes are replaced during a term, all 16 are gone for about 1% of the certificates.
The receipt's other certificates, a gateway's own directory and `--node` cover those. Contacts are not chosen by whether they answered the latest slot, since verifiers a block apart would then sign different statements more often.

## How it finds the holders

A copy of every sector's location on every node would be 20 million records. A distributed hash table would need upkeep at each repair, for something that is almost never used.
So the reader asks the nodes one by one, and only for a sector whose three certified holders all fail it. With three holders among 3,000 nodes it expects to ask 750, in calls of a few bytes, for a sector of up to 200 MB.
Seven searches by a new reader among 3,000 stand-in nodes asked 139 to 1,689 of them (median 475) and took 0.4 to 3.2 s (median 1.1 s). That was over loopback with real TLS, with the reader and all the nodes
in one process on three busy cores, and with no dead node. It has not been run on that many machines.

Nodes used to fetch the whole status of the network when they needed to know the other nodes. They now send the digests of their pages of 64 nodes, 1.5 KB for 3,000 nodes, and get back only the pages that differ.

A directory that the verifiers had signed would stop nodes from lying about it, but would take a threshold signature for every change of address. We bounded the damage instead: 32 lists at each of two depths, with 8,192 nodes each.
The first design took one node from each list in turn. That is not enough, because calls to dead addresses last 5 s and come to fill all 128 places. The lists now share the places themselves equally.
With that, many liars can still slow a search until it times out, or crowd out the list that has a holder, and `--node` is the remedy. They cannot change a byte.

## The gateway

Serving without the verifiers by default would bring back [stale answers](stale-answers.md), so it takes a setting. A read of a named version cannot be stale, but it needs the setting too:
its term may have ended, and one rule is easier to trust than two. Writes get a 403 and not a 503, since clients retry a 503 for minutes.
A read-only gateway does not join the catalogue's list of running gateways, because an ordinary one that started later would wait for it to catch up.

**Not done.** A catalogue cannot be rebuilt from the nodes alone: they do not list an owner's sectors, and only the ledger knows which appends were saved.
