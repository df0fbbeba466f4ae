# Receipts that waited for BBR, and long batches

**The problem.** Small files' p99 was 0.06 to 0.2 s above their median, and slow receipts came about every 10 s. [The stages](where-the-time-goes.md) showed that the slowest lost their time in reaching a batch's last node. We suspected the nodes' work on pads.
The roofline is one trip of 40 ms for any batch that fits the connection's window.

## The cause

We sampled `ss -ti` in the hosts of a gateway, a node and a verifier, about ten times a second during `cargo xtask wan small`. The slow seconds had connections with a window of four packets. That is BBR measuring the path's delay, which it does every 10 s for 200 ms and a round trip.

[A second connection](congestion-windows.md) was meant to cover that, and does on bare TCP. But here the second stalled as soon as it was used, since its own measurement was overdue too. BBR skips the pause after an idle time, but apparently not when the first packet is a short one, such as HTTP/2's headers.
The verifiers' replies and the gateway's questions have one connection each, and stalled in the same way.

The pause drains a queue that the connection has built. One with no backlog has built none. Linux starts a socket's controller afresh when it is changed, and keeps the window. So each socket that uses BBR is switched to Reno and back every 3 s, when it has nothing waiting.

| `small`, 45 s, one run each on 12 cores of a busy machine: p50 and p99, ms | before | with restarts |
|---|---|---|
| from sending a batch until its last node has it | 43, **207** | 42, **52** |
| the whole time in the archive | 325, 507 | 322, 366 |
| the receipt | 335, 535 | 332, 419 |

## The options

These are one-way times in ms on bare TCP between two of the benchmark's hosts, 40 ms apart, from one run each. Short messages average 35 kB and leave every 25 ms, for 45 s. The figure is their p99.

| short messages | no loss | 0.1% loss |
|---|---|---|
| one connection, Reno | 43 | over 16,000 |
| two, BBR, the first with room | 50 | 123 |
| three, BBR, each used for 6 s in turn | 60 | 138 |
| **two, BBR, each message on both** | 50 | **71** |
| three, BBR, each message on all | 50 | 53 |

No controller can hide a lost packet, which costs a round trip. So a short batch is sent on both connections while its path has lost between 0.02% and 0.5% of its packets. That doubles the gateway's bytes for small files on such a path. A third copy was not worth a third connection.
We did not try QUIC. It would also wait for a lost packet, needs another open port, and costs more CPU time for each byte.

Long messages average 5 MB, and come at random every 0.4 s, for 20 s. The figures are the p50 and p99 after the first 5 s, of about 50 messages. The restart here came before every message, which is harsher than every 3 s.

| long messages | no loss | 0.1% loss | 1 Gbit/s, with a queue of 50 ms |
|---|---|---|---|
| one connection, BBR, as before | 50, 141 | 170, 426 | 88, 244 |
| one, CUBIC | 42, 124 | never arrived | 73, 320 |
| three, BBR, whole messages on the soonest | 50, 145 | 159, 470 | 76, 185 |
| **the same, with restarts** | 44, 127 | 130, 293 | 74, 355 |
| three, BBR, each message striped over all | 49, 79 | 154, 872 | 116, 1,457 |
| the same, with restarts | 45, 59 | 131, 227 | 74, 845 |

Striping wins only for a message that overflows one send buffer of 16 MiB, and loses badly on a full link. It would also need nodes to put requests together again. We chose whole batches on three connections, and raised the example's buffers to 64 MiB.

**What restarts cost.** A restarted BBR sends a window in a third of a round trip, which can overrun a slower link's queue. In the last column that lost about 2% of the packets. So a connection that has lost over 0.5% in its life is not restarted.

## Copies and wake-ups

- TLS read its socket 4 KiB at a time. While bytes keep coming, we now read 64 KiB ahead of it.
- A frame with its header was a little longer than TLS's buffer, and so took two writes.
- A long body was handed to HTTP/2 64 KiB at a time, and at most 128 KiB could wait in the socket. Both now grow with the link's speed.
- HTTP/2's window for one call was 16 MiB, just less than a segment with its header. It is now 48 MiB.

We did not time these by themselves. In a profile afterwards, no function of the transport but the cipher took over 0.4% of a gateway or a verifier. Encoding and decoding a long body still copy it once each.

## Offered sockets

A peer that takes no offered sockets answers one with a TLS alert. Any byte counted as acceptance, so the verifier dialled again after 250 ms. Only the start of a handshake now counts, and anything else backs off to 16 s.
