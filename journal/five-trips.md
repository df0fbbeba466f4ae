# A receipt in six trips, and why not five

*This page describes the code at 01e03fdb.* We kept six trips. [The patch](patches/five-trips.patch) has five, with their model and planted bugs. Its last change, which waits for all three nodes, was never compiled.

**The problem.** Two fixes had the gateway take each certificate to the batch's three nodes before it answered: [one for rebuilds](bug-certificate-was-not-on-the-nodes.md), and [one for rollbacks](bug-late-witness-of-a-lane.md). That made seven one-way trips, and raised a small file's median from 0.24 to 0.33 s across regions.
A stock client keeps ten requests open, so the same trips set how fast it saves a folder.

**The roofline** is 40 ms a trip: 0.28 s for seven, 0.24 s for six and 0.20 s for five. A file also waits for its batch for a twentieth of that on average, and for three pairing checks and three syncs in a row.

## What each step gained

Each row is one run of `cargo xtask wan small --nodes 8 --stages`, for 20 or 30 s, on 12 cores of a busy machine. The last column is from the last node's lock certificate until the batch is saved.

| | build | p50 receipt, s | p99, s | after the lock, p50 and p99, ms |
|---|---|---|---|---|
| seven trips | release | 0.340 | 0.50 | 176, 214 |
| six | release | 0.293 | 0.48 | 133, 171 |
| five | development | 0.248 | 0.40 | 91, 132 |
| five, with seven verifiers on the same cores | development | 0.265 | 0.43 | 96, 163 |

Most of the slow batches came together every 10 s, and lost their time on the way to a node. These builds lacked [the cure for that](receipts-and-tcp.md).
With five trips, `aws s3 sync` saved 36.8 small files a second on the same network.

## Six trips

A verifier answers a node's openings with its share, so each node combines the certificate while the gateway does. It answers a call that the gateway sent with the batch. The same evidence is on the same disks before the lab is answered.
Verifiers sign each share once for all four callers.

A node makes the same five syncs for a batch as before, and the gateway the same number of calls. A node needs verifiers of this release, or else every batch takes the relay. Nodes and gateways of release 0.2.1 work with those of this release, in seven trips.

## Five trips

The certificate first exists at trip 5, so no node can have it before an answer at that trip. Two things stand in for it. Every verifier has signed, so any 2f+1 can sign again. And each node has synced its lock certificate with the lane's headers and commitments, which is all that a stranded lane, a rebuild from a backup, or a verifier that was rolled back needs.
The gateway races this against six trips, so a slow verifier costs no timeout.

**Why we did not keep them.** We had meant to give up only a case that loses no data. An independent reviewer, a model, showed that it can. A node that dies just after the answer has marks of the verifiers' first vote alone. If 2f+1 verifiers then go back to between their votes, and the gateway's marks are lost, they can close the lane without the batch. That node cannot expose them, and later deletes the bytes. After six trips its marks stop them.
Our model missed it, because there every verifier that is rolled back hears the honest node. Making a verifier that has locked a batch hear all three nodes closes one case, and is in the patch. It does not help after a snapshot with memory, or once that node is evicted.
To those verifiers, the past looks like one in which the openings never came. So five trips would need lanes that keep every locked batch, or nodes that keep such a batch and its pad for a whole term.

| rejected | why |
|---|---|
| Answer on 2f+1 shares | One signer that falls silent leaves nobody able to certify the batch. The model finds it |
| Rely on the marks that come with lock shares | Verifiers that go back to between their two votes pass that check, and close the lane empty. The model finds it |
| Sync the record before the openings leave, and take a share as proof of that | Our first design. It puts a sync on every receipt's path and inside the first challenge's deadline. It also needs a new signature on relayed openings, and a way to tell nodes of release 0.2.1, which sync nothing. Word from the node itself arrives a trip before the shares, so it is free |
| Have the gateway send the commitments | Verifiers would need no new call. But the openings could leave before the node can show the batch, and a gateway that is far from its nodes would need two round trips |
| Record only the batch's own commitments | A later batch can be answered first, and a verifier then cannot bring it to the ledger. Waiting for the earlier record would tie each batch to its predecessor's delays. So verifiers list all that the node has not synced |
| One file for each lane | It would save a folder's sync for each batch. But evidence would no longer be deleted, copied and moved with its batch |
| Four trips, with the owner's header as the commitment | A node could see its challenge before it signs, and a lock certificate would no longer show that the nodes have the bytes |

## The model

`tools/sim/tests/model_of_a_receipt.rs` has three honest verifiers, a liar, one honest node, a fork, and two batches in flight. Its three passing searches have 37,000 to 226,000 states, and the whole file takes about a second. It leaves out deadlines and rolled-back blocks.
It now has verifiers that do not hear the node, and then finds the loss in five trips. It refutes seven other broken rules. `tools/sim/receipt-bugs` plants them in the code as nine patches, each of which names the test that catches it. Each has been seen to fail that test.

It also shows two holes that seven trips had, both of which take more than f failed verifiers.

- A peer could open a batch for a node that had never seen its lock certificate. Now only a node and the lane's owner can send its openings.
- Verifiers can be rolled back just before the answer. Only the gateway's own marks expose that. Five trips closed this hole for batches that need no relay, so they were not weaker in every way.

## What five trips would cost elsewhere

- A node makes seven syncs for a batch, where it made five. Only the batch's own is on the path of five trips, unless the others take longer than a trip.
- The gateway makes two calls to each node in place of one.
- A verifier that has rebooted can get a batch kept, and so paid for, that was locked and then failed its first challenge. A liar always could.
- A node that cannot write a lock certificate now sends no openings. Its batch would have failed a trip later.
