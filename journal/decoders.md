# Decoders

**The problem.** f+1 verifiers fetch and decode every new segment, so that work grows with the network while the verifiers stay four or seven.
With 150 one-core nodes, four verifiers of two cores were [at 100%, and saved almost nothing](many-machines.md#verifiers-decoding). A flood's backlog is far larger.

## Who fetches

| | spreads | |
|---|---|---|
| the verifier fetches, and forwards | cores | Its link carries every byte twice. On VMs, moving the bytes cost as much as decoding them |
| decoders hold the verifier's key | cores and links | That key signs votes, and would lie on every machine |
| decoders are named on the ledger | cores and links | A transaction for each new machine, and every node must follow the list |
| **the verifier signs each request, and the decoder brings it** | cores and links | One signature a segment. The node checks it against the committee, and counts it in that verifier's share |

The signed request names one segment on one node, and no bearer: only the decoder and that node ever see it, and it opens sealed ciphertext. It expires after 60 ticks, or a decoder that
was stolen or dismissed could use up its verifier's share of the nodes for good. Ticks need no agreed clock, and a node's reading of them is at most 30 slots old.
A node can tell a decoder from a verifier and refuse the first, which gains it nothing but costs the verifier that node's decoding.

## What a decoder's word is worth

A decoder that is slow, dead, cut off or short of memory looks just like a node that will not deliver. We first thought of having it say why it failed, and of
stopping the node's clock while it is to blame. It is simpler to **believe only "sound"**. After anything else the verifier fetches and decodes the segment itself, so every finding
against a node rests on what the verifier saw. A retry never goes to a decoder, so none can use up a node's time. The price is that a bad node's segments are fetched twice.

A paused decoder keeps its sockets open, and a call's timeout is up to 30 s, which is half a receipt's time. So each decoder is hailed four times a second, and after
a second's silence its segments come back. The unit is a segment and not an inspection: it spreads evenly, and a death loses no finished work.

A decoder that wrongly says "sound" makes its verifier one of the f liars. Nothing checks that, which is why verifiers must not share one.

## Not done

- The segment that each node must serve once a window is still fetched by the verifier, which only hashes it: 3,000 x 8 MiB x 3/7 in 30 minutes is 6 MB/s.
- A decoder that answers hails but crawls is avoided, since it has most in hand, but what it already has waits for the timeout.
- Decoders were killed and paused on one machine only. On 150 nodes none failed.
