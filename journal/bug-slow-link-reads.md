# Large files could not be read over an ordinary link

**How it showed.** With `production`'s segments and three sound nodes, `get RECEIPT` of 128 MiB failed at 20 to 100 Mbit/s, and `audit` failed a sound file. A gateway at 20 Mbit/s could not serve
100 MiB, and paid verifiers to fetch what its nodes were sending.

**Cause.** Every limit was a fixed time. The reader kept 16 pieces in flight, asked a second and a third node for each after 3 s, and gave each call 15 s in all. Servers hung up on a reply after 60 s,
and a demand's segment had 10 s to arrive.

**Fix.**
- `net::Client::call_patiently` gives up on silence or below a least rate, and shows its progress. Servers judge requests and replies in the same way.
- The reader does not ask again for a reply that is arriving, with or without the ledger (`reader/heat.rs`). One that is far from its end is briefly tried against another node's, so that a node cannot hold a read by dribbling.
- Slices, and the bytes in flight, follow the rate at which replies arrive. Hedges are rationed while the link is full (`reader/link.rs`).
- A demand goes on while its segment arrives, and is not paid for again meanwhile. None is made while so many replies share the link that each is near the least rate.
- `put` gives a body from a file any time while it moves, and sends it again after the gateway's `RequestTimeout`.

**Tests.** `slow_reads` in the gateway's `archive` tests, and `a_server_does_not_cut_off_a_long_reply_that_keeps_moving` and `a_patient_call_shows_its_progress` in `net`. The changes to demands and to `put` have no test of their own.
Both cases above now pass: 128 MiB at 50 Mbit/s took 26 s, and the gateway made no demand. At 20 Mbit/s, `put`, `get` and `audit --read` of 163 MB in 301 files put 215, 173 and 185 MB on the link.

**Cost.** A reader that has measured nothing for 20 s starts with 33 MiB in flight, where it had 256. A node that stalls in the middle of a reply is hedged after 3 s, and not sooner. Holders that all
dribble just above 16 KiB/s make a read slow, where it used to fail and lead to a demand.
