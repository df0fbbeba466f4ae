# The transport

**Problem.** A verifier times 3,000 nodes against a deadline of seconds, while anyone who can make a key
may connect to either end. A slow or crowded transport would be booked as an honest node's fault.

**Chosen.** HTTP/2 (hyper) over TLS 1.3 with raw Ed25519 keys, one connection for each peer and lane.
An earlier throw-away prototype found untuned QUIC to cost twice the CPU at 3,000 connections; we did not
repeat that. tonic would add protobuf beside the one encoding that we sign. Lanes are separate TCP
connections because HTTP/2 cannot move a proof ahead of bytes already in a socket's buffer.

`cargo run --release -p net --example storm` plays one verifier and 3,000 nodes in one process, on 4 threads
over loopback. CPU is for both ends together; this is one run on a shared 32-core machine under other load.

| | time | CPU |
|---|---|---|
| connect to all 3,000 | 2.2 s | 8.6 s |
| one slot, 100 KB from each | 0.27-0.40 s | 1.0-1.5 s |
| idle, pings only | 10 s | 1.2 s |

Connecting costs as much as eight slots, so a verifier should `warm` its connections before it judges.

## Choices, made by argument and held by tests

- **When full, let the newcomer in.** Refusing at a cap lets whoever came first keep everyone out, and before
  the handshake a verifier looks like any stranger. So the oldest connection of the busiest address is closed.
- **Count bytes as they arrive.** Reserving the declared length lets a liar fill the budget with headers.
  Over budget we refuse and do not wait: waiting calls would each hold a part of what the others need.
- **When strangers have filled their bytes, the address that holds the most loses a connection.** Gateways are strangers too.
- **Count replies too.** A caller who asks for segments and never reads them pins far more than it sends.
- **Move the socket, not only the task,** to the runtime for proofs. A tokio socket is woken by the runtime that
  made it: with only the task moved, no proof was served while the ordinary runtime stood still.
- **Ping an idle connection only on the proof lane.** After 2 s of silence, with 5 s to answer (10 s on the bulk
  lane, where [any byte counts as an answer](bug-slow-reads-sent-again.md)). Less than the 5 s deadline would fail nodes that were in time.
- **Deliver at most once.** A request is sent again only if hyper hands it back unsent.

## Not covered

- An attacker with more addresses than there are seats can displace a trusted key's *handshake*, though never its
  established connection. Strangers at one address can make each other busy by filling their shared bytes.
- A segment crosses without waiting for a window update, but speed over a long round trip is unmeasured.
- ring has no post-quantum key exchange. Files are encrypted before they reach the transport.
