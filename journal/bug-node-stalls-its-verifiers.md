# A node erased its misses by stalling the verifiers

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A node ignored a quarter of its challenges and passed every window. For each challenge that it ignored, its operator sent three verifiers about 6 MB of replies to pings that were never sent.

**Cause.** A verifier reads its connections to the nodes on the threads whose delays it counts as its own stalls, and a verifier that has stalled abstains. HTTP/2's flow control bounds only the bodies of open calls, so a node could
send any number of other frames, or of TLS tickets, and each takes far longer to handle than to send.

**Fix.** `net::inflow` counts what arrives on every connection, both beneath and above TLS, and closes a connection that overruns either of two allowances.

- **Bytes.** A server may send what the open calls' replies can be, and a reserve. Among the proofs the reserve is eight of the longest replies, for challenges that were given up.
- **Effort.** Each TLS record and each frame costs the same whatever its kind, and bytes that TLS keeps to itself cost more. Calls, bodies and time earn it. Among the proofs a node can save up 128 frames' worth, and up to 1,024 once challenges have been given up.

If no call on the connection had been given up, late replies cannot explain the excess, so its calls fail as bad replies: the challenge is a miss, and is not tried again. Otherwise it is tried again on a new connection, while its clock runs.
The other lanes have the same allowances with larger reserves, so a node cannot tie up a verifier's inspections or a gateway's reads in this way either.

**Tests.** In `net`: `a_node_that_answers_a_challenge_with_junk_is_cut_off_and_has_replied_badly`, `junk_ends_a_connection_on_any_class_and_at_either_end` and `a_server_that_sends_many_tickets_is_cut_off`.

**Cost.** A few uncontended locks for each read and write, which we did not measure. The protocol is unchanged.

**What remains.** A node can still make a verifier shake hands again each time that a challenge is retried, which is up to sixteen times. Nothing in a verifier can stop a flood of packets from filling its link.
