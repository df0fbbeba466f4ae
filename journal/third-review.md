# A third review of the protocol

By a reader who wrote none of it, of the code at `1306051` and of what landed beside the review. The attackers and the prizes were those of [the second](second-review.md),
with panics, unbounded memory and leaked secrets added.

**Read:** every crate's source but the seal's; `deploy/`; and how `s3s` checks signatures and routes. **Not read:** `seal`, the ledger's `laboratory`, and the inside of commonware, which orders our blocks.
Of `tools/`, only the changes to checkers were read.

## Found and fixed

[The list of bugs](bugs.md) names each test. They failed first, but for the one on shared decodes, which was written with its fix. Only the second finding was run on real processes.

1. **One node could cut verifiers off from another.** A node names its own address. It could lead a verifier's handshakes to an honest node, which saw that verifier connect again and again, and closed
   its oldest connection: the one for proofs. The caller checked the server's key only afterwards. Now it does so inside the handshake, before it shows its own.
2. **A presigned URL opened more than it named.** The older kind, which boto3 makes by default, signs its parameters decoded and joined. So a URL for one version gave the newest, and one for a part overwrote the file.
   An overheard SigV4 upload could also be turned into a copy of any of the tenant's files, by a decoy that made `s3s` and us read different lists of signed headers.
3. **A tenant could spend the gateway's credit.** It replaced the last part of an upload while that was being completed. The gateway had paid for all the earlier parts, and the tenant paid for none, as often as it liked.
   A completion now holds its parts by hard links.
4. **One lying verifier could put the ledger ever further behind.** Gossip carried its junk into honest leaders' blocks too, and consensus never waited for execution. Now a verifier with over a block's worth waiting does not vote.
5. **One lying verifier could make an honest node late for the others,** by asking for the same long proof again and again. With 1,500 such calls in flight on a busy machine, an honest challenge took up to 2.2 s,
   and now 0.31 s, against `rig`'s deadline of 0.5 s. That test was thrown away, and the one that is kept counts refusals.
6. **Memory from a socket,** in five ways. The sizes are arithmetic.
   - A stranger's append of 64 million empty segments took 2 GB to decode. A liar could do the same in a state sync, and in gossip, whose fix has no test of its own.
   - Calls with no body were not counted, and a server took six million at once.
   - A node could answer the smallest read with 64 MiB.
   - A stranger could have a gateway buffer a form, 32 MB for each connection, by sending two content types.
   - Nothing bounded a tenant's XML and listings.
7. **Holding others up.** Names that never resolve filled the threads that a verifier shares with its disk. A liar could serve a state sync one part every 15 s. One shared decode could be copied for any number of readers.

## Looked for, and not found

- Pay for fewer copies, also through debts, demands and replicas that move while they owe.
- A forged or reversed receipt, verdict or checkpoint; an early or biased beacon.
- A second vote after a crash, a restore or a hand-over; a share that leaks in the ceremony or in resharing, also when a replacement is cancelled and begun again.
- Another tenant's data through upload ids, listings, copies, or a forged entry in the directory.
- A panic from a socket; a secret in a log or in a file that others can read; script in the dashboard; a path that leaves its folder in `get` or `layout`.

## The checkers that changed

This review changed none. It only adapted two tests to new signatures.

| change | was the old one wrong? | as strict? |
|---|---|---|
| storms: verdicts stand one by one, and not as a window's whole list | It follows delayed verdicts | Yes. The nodes named in a window must still never change, and every verdict must now be a pass or a fault, and be given by the end |
| simulation: the same, and a delayed verdict may rest on later windows | The same | Yes for a verdict that is not delayed. For one that is, it adds up slots and does not match parts, so it would miss a debt that passed too early. The ledger's `make_ups` tests hold that |
| the ledger's histories: finality node by node, and three new steps | The same | Yes |
| simulation: witnesses; a node that misses a recall has given cause | No, they are added | Yes. They draw their own dice, so the old seeds run as before |
| the gateway that cannot record a receipt: its blocking index leaves out the bucket's own row | It follows the catalogue's new rows | Yes, no assertion changed |
| the best cut: searched for in the test, and not listed | No. The search has caught up with the list | Yes, the same two bounds, of which the claim has been lowered to fit a better attack. The record step is quicker, which is stricter |
| nodes that serve only verifiers: the garbling nodes are asked for a second file | Yes. Each verifier keeps its own copy of a demanded segment, so a second read could rightly collect one | Yes. The read must still fail, and a demand be found undelivered |
| a seal that is abandoned | It follows sealing in strides | Yes. The node now checks for itself that a seal is done |
| two stalling nodes; a decoder's warrant; the plan of a listing; the hand-over; the node's schedule | No, they gained cases or arguments | Yes |

## Left open, the worst first

- **Nothing stops a flood of packets.** Tiny HTTP/2 frames or handshakes cost a verifier CPU before any ration applies. By arithmetic a few Gbit/s would stall it at will, which the 99% assumes that a cheater cannot do. It is unmeasured.
- A lying verifier can still slow every block to about a second, and by not acknowledging its deals it holds up a replacement until it is named too.
- Demands are fetched ten a second, oldest first, and a gateway waits 10 s for one. So a payer that keeps a hundred open, at the plain fee, makes others' fail.
- In `deploy/` every role on a machine, and the dashboard, runs as one user who can read all the keys. The dashboard bounds no connections. Give it a machine of its own, or keep it on loopback.
- What `layout` writes is for trials: gateways speak plain HTTP on every address, and each node's host gets its operator's key.
- Strangers share one ration at a verifier, may hold 2 GiB on each lane of a node, and with many addresses can evict a gateway's connections. Appends to sectors that do not exist yet tie up a node's questions to verifiers. These slow uploads and reads, and proofs have a lane of their own.
- A gateway's memory is rationed by tenant, at a few GB each, and not in all. While it collects demanded segments, each lying verifier can make it hold 1.3 GiB.
- The older kind of presigned URL has no longest life, and `s3s` does not compare its signature in constant time.

One later trial opened 420 TLS connections a second to a devnet's four verifiers, from one address, for 30 s. No upload was refused, and no node failed. That is far short of the flood above, which is still unmeasured.

The flood has no test. A verifier stalls only when the packets cost more than its cores can do, so the outcome depends on the machine, and such a test would starve those that run beside it.
