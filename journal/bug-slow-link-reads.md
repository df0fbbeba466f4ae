# Large files could not be read over an ordinary link

**Who found it.** An independent review of f3a18aa found it, and the record does not say whose reading found the two more fixed times.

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

**Tests.** `slow_reads` in the gateway's `archive` tests, and `a_server_does_not_cut_off_a_long_reply_that_keeps_moving` and `a_patient_call_shows_its_progress` in `net`.
Demands have `a_demanded_segment_is_waited_for_while_it_arrives_and_is_paid_for_once`. `put` has `a_body_may_take_hours_while_it_moves_and_is_given_up_when_it_does_not` and `a_body_that_the_gateway_gave_up_waiting_for_is_sent_again`, on a simulated clock. Each of these three fails when its fixed limit or its missing retry is put back.
Both cases above now pass: 128 MiB at 50 Mbit/s took 26 s, and the gateway made no demand. At 20 Mbit/s, `put`, `get` and `audit --read` of 163 MB in 301 files put 215, 173 and 185 MB on the link.

**Cost.** A reader that has measured nothing for 20 s starts with 33 MiB in flight, where it had 256. A node that stalls in the middle of a reply is hedged after 3 s, and not sooner. Holders that all
dribble just above 16 KiB/s make a read slow, where it used to fail and lead to a demand.

## Two more fixed times

Both were found by reading.

- **A file that is sent again** costs only as much as a copy if its first sending can be read back, and that read had to reach 20 MB/s. Over a slower link the retry was charged in full. Only the first bytes now have a short limit, and the rest may come at 16 kB/s.
  The test is `a_saved_file_may_be_read_back_over_a_slow_link_but_not_for_ever`. Holders that all dribble can now make such a retry slow, where it was charged twice.
- **A decoder's fetch** had 60 s in all, but the limit that counted was its verifier's, which waits 30 s at most and then fetches the segment itself. So a node with a slow link sent part of every segment twice.
  That wait must stay short, since it never counts against a node, and a cheater could use it to put off its verdict. Instead, once a decoder has run out of time the verifier fetches the rest of that examination itself, and the decoder has no fixed limit of its own.
  The test is `once_a_decoder_has_run_out_of_time_the_rest_of_that_examination_is_not_sent_to_one`. A decoder that is overloaded now hands more work back to its verifier.
