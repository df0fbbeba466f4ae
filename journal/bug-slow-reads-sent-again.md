# Reads over a slow link sent bytes again and again, or failed while they were arriving

**Who found it.** Two of the gateway's `slow_reads` tests failed now and then on an overloaded machine. We found the causes by running them on one core beside busy loops.

**How it showed.** A file of 50 MB put 64 MB on the link, and up to 85 MB beside 20 busy loops. Other reads failed with "no reply in time", or with a broken connection, although bytes were arriving all along.
An overload only makes the tests' link slower. Six reads over a link of 72 kB/s failed in the same way with no overload.

**The causes, and the fixes.**

| cause | fix |
|---|---|
| A server let 3 MB of a reply wait in its socket. When the reader gave up that reply for a quicker one, all of it was still sent, and the next call waited behind it. A node's paced replies had this less. | On the bulk lane at most 128 KiB wait there, as at the calling end. |
| A server counted a reply's progress 400 KB ahead of the socket, so it saw no progress near the end, and hung up on a reply that was moving at its least rate. | It counts 128 KiB ahead. |
| HTTP/2 reads nothing while it has a ping to answer, and it let each new frame of a reply go first while TLS was still flushing. So a server on a full link heard neither cancellations nor new calls. | A flush no longer waits for TLS. |
| A caller closed a connection if a ping had no answer in 10 s, and a server in 20 s, even while that answer was queued behind bytes that were arriving. | On the bulk lane a caller closes it after 12 s in which no byte moves. A server waits 120 s. |
| Below 250 kB/s, and before any rate was known, the reader did not ration its hedges. So it asked all three nodes for everything just when the link had least room. | They are rationed then too, but for only the first 6 s of a read if no rate is known. |
| A reply that had lost a trial could be asked for again at once. And where frames came seconds apart, all replies looked stalled, so no trial ended. | The loser waits its turn, and on such a link replies are compared by their mean rates. What has arrived is given up there only for an eightfold gain. |
| A call failed after 15 s behind 16 KiB/s, even if it was waiting behind the reader's own other replies. | While no reply has lately been quicker than 64 KiB/s, the limits are 45 s and 4 KiB/s. |

**The tests.** The two that showed it are unchanged. Three new ones fail without the fixes, and need no overload: `little_of_a_reply_that_is_given_up_is_still_sent` and `a_connection_is_kept_while_the_answer_to_a_ping_waits_behind_a_reply_that_is_arriving` in `net`,
and `slow_reads::reads_that_share_a_very_slow_link_wait_for_each_other_and_are_sent_about_once`. Two more in `net`'s `connections` hold that a silent connection on the bulk lane is still replaced.

Beside 20 busy loops, the file of 50 MB now puts 55 MB on the link.

**The cost.** No format or call has changed. A server wakes more often to send a long reply, and we have not measured what that costs on a fast link. It takes 140 s, and not 40 s, to clear away the idle bulk connection of a caller who has vanished.
Holders that all dribble can hold a read at 4 KiB/s before it leads to a demand, if the reader has no quicker reply. A reader that knows no rate yet may wait 6 s before it hedges a long read.

## A server gave up before its reader

A server hung up once a reply was 60 s behind 8 KiB/s, although a reader on a slow link waits down to 4 KiB/s. That ended every reply on the connection, and each was fetched again from its start.
On the bulk lane, a server's least rate for a reply is now 2 KiB/s. The test is `a_server_does_not_hang_up_on_a_reply_that_a_reader_on_a_slow_link_still_waits_for` in `net`, which fails without the fix.
A stranger can now hold its share of a server's memory with a quarter of the traffic. That share is no larger.

## A read failed while its bytes were arriving

A reader still gave up a reply that got less than 4 KiB/s, and counted only whole frames of 64 KiB. We had thought that some least rate was needed, since holders that dribble look just like a slow link, and could keep a read from ever going to the verifiers.
That was wrong: the demand can start beside the read. So slowness now starts only hedges, which are another holder, a holder that failed earlier, and the demand. A call ends only on silence, and it is not silent while its connection is partway through a frame and moving.
The two sets of limits went. The test still failed after about 100 s, which fits the server's own least rate. That protects its memory, so it stays, and the reader resumes from its checked prefix (below). For that a body begins with frames of 16 KiB.
The test is `slow_reads::a_read_finishes_however_slowly_its_bytes_arrive`, at 2 kB/s. The cost is that a reader who is not the owner waits on holders that all dribble until its user gives up.

## A first read was silent for over a minute

An independent tester made six reads of 3 MiB at once through an idle gateway, over a link of 1.2 Mbit/s. They ended with the right bytes, but sent nothing for 73 to 149 s, and S3 clients wait a minute.
A reader that has been idle for 20 s knows no rate, so it asks for whole pieces, and no byte was passed on before its slice was whole.

We tried giving up such a slice once the measured rate showed it to be too large, and asking again in smaller ones. Judged after 8 s, two existing tests failed: too much was sent twice, and a read stayed with a slow node.
Judged after 18 s and for 6 s on end, it passed those and mended a lone read, but the six reads were still silent for 119 to 150 s. We did not trace why, and kept neither.

| option | outcome |
|---|---|
| small first slices | Not built. They add round trips to every first read on a quick link, and the read cache knows a slice by its bounds |
| a new call that sends the hashes first | Not built. Readers must keep the old call for nodes that have not upgraded, so there would be two paths |
| prove what has arrived with two reads of one chunk | Kept. The left half of the first chunk's proof and the right half of the last one's prove the range between them. No call changes, and a reply that ends within 8 s costs nothing more |

A checked prefix also lets a hedge or a retry ask only for the rest. The proofs queue behind the reply, so on the slowest links the steps are still far apart.
The tests are `a_first_read_over_a_slow_link_is_never_silent_for_as_long_as_an_s3_client_waits` and `a_slow_read_that_loses_its_node_goes_on_from_what_it_has_checked`.
