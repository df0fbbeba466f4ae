# Sharing the uplink

**The problem.** One holder of a receipt read one file over 4,000 connections, each under a fresh key, from a node with a 200 Mbit/s uplink. The node failed six windows running.
TCP gave each proof one part in 4,000 of a link that was dropping packets.

**Why the checks missed it.** We had rationed cores, memory and calls, and every hostile test ran on loopback, where the link is never the limit.

| option | why not |
|---|---|
| A configured rate | The operator must know it, and a safe default would cap a fast link. |
| A bound on replies being written | A write returns once the kernel has the bytes, and a 64 KiB reply fits in the socket's buffer. Thousands would still be on the link. |
| A bound on connections alone | It must be about ten to leave a proof a useful share, and ten idle readers would then shut out everyone. |
| One window of bytes for all readers | A reader who stops reading holds it, and a distant reader and a near one need different sizes. |
| Priorities in the kernel's queues | They need root, and the narrow link is seldom the machine's own. |
| **A few permits, held until the bytes are acknowledged, and a window for each connection** | Chosen. It needs one `ioctl`, which is polled every millisecond while a connection has a permit. |

With 16 permits a proof competes with at most 16 readers' connections, whatever the link's rate. The window follows what the connection delivers, so it bounds the queue in time and not in bytes.
Permits go by principal and not by key or address, since keys are free and honest readers may share an address with an attacker. Lists of roots are paced too, because anyone may ask for them.
A paced connection is closed with a reset, or a reader could hang up and leave the kernel sending without a permit.

**Measured** on four busy cores, with the uplink shaped to 200 Mbit/s by the kernel, a 50 ms queue, and proofs of about 100 kB:

| readers | read, Mbit/s | windows failed |
|---|---|---|
| 8 connections | 189 | 0 |
| 4,000 connections, twice for 48 s | 177 and 157 | 0 |
| the same, before this change | 143 and 140 | 6 running |

**The cost.** With no shaping, those 4,000 connections, each reading 64 KiB at a time, got 240 Mbit/s from a development build, where the earlier release build gave them 5,382.
We did not separate the causes. The likely one is that a principal's 8 permits each wait for an acknowledgement, which bounds it to 8 short replies in a round trip when each has a connection of its own.

On loopback, with two 8 MiB replies at a time on one connection, four runs gave 462 to 525 MB/s paced and 490 to 581 MB/s unpaced, on the same busy cores.

A test in `tests/network/hostile.rs` floods a node through a relay, so that it needs no privileges.

**What is left.** A peer that acknowledges bytes before it has them can make TCP overrun any link, and a flood of small requests or handshakes is still [the operator's to stop](../docs/design/protocol.md#what-is-not-proved).
Two principals whose readers stall can delay other readers by 5 s at a time. They cannot delay proofs or inspections.

## Opening the window sooner

The window was measured over a whole period, so it doubled once in 185 ms between regions, and any run of short replies brought it back to 192 KiB. By arithmetic, a reply of 11 MB then needs 0.9 s.
A first `get` of a sealed file of 1.6 GB ran at 317 MB/s, and a second read of it with `curl` at 681 MB/s, in one run on 12 cores of a busy machine. That pointed at the ramp, although the two clients differ too.

The window is now twice what half a period delivered, and it shrinks only if that half failed to deliver what was waiting at its start. A full link holds the same queue as before.
A download also asks for more than its first two segments as soon as a reply arrives at 4.2 MB/s, where it used to wait for that reply's end.

We have not measured what either change gains by itself. The only runs with them were of a development build, which read the file at 273 to 580 MB/s and cannot be compared with a release.
