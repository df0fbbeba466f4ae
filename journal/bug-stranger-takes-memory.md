# One stranger took a server's memory, or filled its log

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** With 2,000 connections and 33 MiB of tiny calls whose replies it would not take, a stranger made a verifier hold 2.9 GiB. With 10 MB of replies to pings that were never sent, it wrote 112 MB of log. Nodes behaved alike.

**Cause.** A reply that could not be sent was charged only its own few bytes, and a connection was charged nothing, although HTTP/2 keeps room for as many calls as it has ever had in flight. The HTTP/2 library logs a warning for each odd frame.

**Fix.** A call's 32 KiB stay charged until its reply has left. A connection is charged 128 KiB, and 1 KiB for each call that it has had in flight at once, against 2 GiB for all strangers together.
When that is full, the address that holds the most loses connections. The logs of `h2` and `rustls` are off unless `RUST_LOG` asks for `debug` or more, an error quotes at most 200 characters of a peer's, and [a flood of frames](bug-node-stalls-its-verifiers.md) closes its connection.

**Tests.** In `net`: `short_replies_that_cannot_be_sent_count_against_memory_as_their_calls_did` and `connections_that_fill_the_strangers_memory_displace_only_their_own_address`. For the log, `junk_ends_a_connection_on_any_class_and_at_either_end` shows that the flood ends.
No test reads the log itself.

**Cost.** All 12,288 connections that a server admits fit only while they average about 40 calls in flight at their peaks.
