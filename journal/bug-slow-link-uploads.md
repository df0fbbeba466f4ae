# Large files could not be saved over a slow link

*This page describes the code at b08ee0dd. [One admission controller](admission.md) has replaced its rules for refusing uploads.*

**Who found it.** An independent review of f3a18aa found it, after [our own run](a-real-day.md) had shown the resending, and an independent attempt to break the fix found the case of small files.

**How it showed.** With `production`'s segments and a link of 20 Mbit/s, a gateway could not save 100 MiB. At 50 Mbit/s it sent 1,493 MB without saving 105. When the verifiers' links were full,
gateways closed sectors and sent their batches again, which [made the overload worse](a-real-day.md). With one node on a slow link, verifiers' fetches from it timed out.

**Cause.** Every step had a fixed time, whether or not its bytes were moving.

- A batch was late after its size at 4 MB/s. It was then sent to further sectors over the same full link, and the oldest attempt, which had got furthest, was abandoned.
- At least four segments were always in flight, and a late shared batch made room for another.
- A check that took 9 s was taken for a stall, and its sector was closed.
- The call that carries a batch ended after 60 s, and a verifier's fetch after 30 s.
- A connection's pings waited behind megabytes in its own socket, so a connection that was making progress was closed after 12 s.

**Fix.** The planner is told how many bytes have left for each node, and compares a slow step with the others under way (`planner/transfer.rs`).

- A node is late if it is silent, or has taken less than a quarter of an equal share of what the gateway sent. If the gateway's own link is full, all nodes get their share and nothing is sent again.
  The share is never reckoned at less than that of a link of 8 Mbit/s, so three nodes cannot hold a batch by dribbling together.
- A short batch counts as sent as soon as it is in the gateway's buffers. So a node is also given the time that all those buffers need to drain, at the rate at which bytes have lately been signed for.
  An independent attack found this missing: 300 files of 100 kB took 141 s and 352 MB at 20 Mbit/s. They now took 38 s and 91 MB, with 38 of the files refused with `SlowDown` (one run).
- No second copy of a batch goes to a node that is still taking the first.
- A check has stalled if a like batch that was ordered later was saved three times as fast. Otherwise it gets the time that its bytes need on a link of 20 Mbit/s. A batch is moved for being overtaken only once.
- The number of segments in flight halves, down to one, for each that a full link holds up.
- Both calls go on while their bytes move. A verifier's fetch still ends after a quarter of a window.
- At most 128 KiB wait unsent in a calling socket.

**Tests.** The five in `crates/archive/tests/planner/links.rs` make the gateway's link, the verifiers', one node's and every node's slow in turn, and bound the bytes that are sent.
`a_long_request_on_a_slow_link_does_not_hold_up_the_pings_that_keep_it_open` and `a_reply_that_keeps_coming_is_waited_for_but_not_for_ever` use real sockets.
On a real network whose gateway had 20 Mbit/s, the AWS CLI then saved 100 MiB in 150 s, where three copies need 126 s. The gateway sent 360 MB, with headers and 41 small files (one run).

**The refusals** were looked into later. A second run of that case had none. In the planner's simulation, the same folder meets `SlowDown` when each of four nodes has four pads, and never when each has eight
(`over_a_slow_uplink_small_files_are_refused_only_for_want_of_pads_and_are_saved_when_sent_again`). So we take them for the documented refusal for want of pads, which costs nothing and which clients retry, and changed nothing.

**Cost.** A node that signs for a batch and then evades its check holds a lone 16 MiB batch for 76 s on `production`, where it was 9 s. It is still about 9 s if other batches are being saved meanwhile, and small files wait 4 s more for each MB.
A node that sends a verifier all but the last bytes of a reply can make each try last 450 s on `production`, where it was 30 s.
