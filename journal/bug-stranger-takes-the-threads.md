# One stranger stopped every gateway, or got an honest node faulted

**Who found it.** An independent review of f3a18aa showed it, and [the third review](third-review.md#left-open-the-worst-first) had warned of such frames.

**How it showed.** With 120 connections and 3 MB/s of SETTINGS frames to three verifiers, every read and upload failed, because no gateway could have its lease confirmed. The same flood made a node fail the verifiers' read of a segment.

**Cause.** A server bounded its callers' connections and bytes, but not their time. A connection kept its thread for as long as it had frames waiting, and the threads were shared by connection, which cost nothing to open.

**Fix.** There are two layers, since limiting one kind of frame leaves the others, and well-formed calls can be a flood too.

- `net::meter` times every step of a handshake, a connection and a handler, and charges it to the caller's address, or to its key if that is trusted. One party may take half of a runtime's threads, and all strangers three quarters.
  Beyond that its connections and new calls take turns. A connection also passes its thread on after a millisecond of reading. A debt outlives the connection that ran it up.
- [`net::inflow`](bug-node-stalls-its-verifiers.md) closes a connection that sends many more frames than its calls need, or more than four SETTINGS frames.

The meter refuses nothing and closes nothing, because many honest peers may share an address. Its first version had one queue for an address's calls and connections. A test with 60 honest callers then lost connections,
whose pings waited behind thousands of calls. So a connection's calls now have one place in that queue among them.

**Tests.** In `net`: `an_address_that_keeps_the_servers_thread_busy_holds_up_only_itself`, which also checks that every call of the crowd is served, and `junk_ends_a_connection_on_any_class_and_at_either_end`.

**Cost.** An address that would use more than half of a server's threads by itself is served at as little as half the speed. A party with many addresses can delay other strangers by one step for each address, but not the trusted keys.
