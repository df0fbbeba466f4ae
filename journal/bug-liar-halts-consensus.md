# One lying verifier all but halted the ledger, and could fill the others' disks

**Who found it.** An independent review of f3a18aa found it, and [an earlier one](protocol-review.md#left-open-the-worst-first) had found the slow blocks that remain.

**How it showed.** A member sent two others 1,500 well-formed deals a second, which nobody had asked for, and blocks all but stopped. Its junk transactions also filled 461 MiB of blocks in 10 s.

**Cause.** A deal takes milliseconds to decode, on the one thread that also moves votes and blocks, and messages were limited only in number. Blocks were kept by number too, whatever their size.
A replaced member stayed connected for as long as its committee's blocks were kept.

**Fix.** On the channels for reports and for transactions, the time taken to decode and handle each message is charged to its sender, whatever its kind. What a peer sends beyond 4% of the thread is dropped unread.
Once the blocks take more than 4 GiB, none behind the last checkpoint is kept. A replaced member is disconnected 512 blocks after the handover.

**Tests.** In `consensus`: `a_member_that_sends_deals_that_nobody_asked_for_does_not_halt_the_others`, `blocks_that_take_too_much_room_are_deleted_however_many_should_be_kept` and `a_replaced_member_is_soon_disconnected_although_its_blocks_are_kept`.

**Cost.** While blocks are being stuffed, a verifier that falls behind needs a checkpoint sooner. A replaced verifier that is down for more than 512 blocks no longer learns of it and erases its share, so its operator must erase `secrets_dir`.

**What remains.** A member's junk is still ordered, and every verifier must check its signatures, so a liar can slow every block to about a second. It takes no room from others, since blocks are filled evenly from each member's lanes, and the disk that it takes is bounded.
Consensus does not look inside transactions. Screening what peers pass on would keep junk out of honest leaders' blocks, but not out of the liar's own, and refusing those would make a vote depend on a state that has not been computed yet.
`a_member_that_keeps_sending_junk_does_not_keep_blocks_full` shows it, and is expected to fail.

We looked at two rations that need no state, and built neither. A leader could take only so many bytes a second from each peer's lanes. That would make the test pass, and would not cure the bug:
turns pass in milliseconds while transactions wait, so the liar's own full block in each rotation keeps execution busy, and honest transactions still queue behind it.
Voters could also withhold their votes from a leader that has proposed too many bytes. But each of its turns would then end in a timeout, of up to 0.9 s by default, which is about what its junk costs now,
and a ration set too low would do the same to honest leaders in a burst. A liar can cause such timeouts anyway, by proposing late. So only taking its turns away removes the delay, and that is what replacing it does.

Decrypting and hashing what a member sends is not rationed either, since the links are a library's, which counts only messages. That work is in proportion to the bytes sent, so it is a flood of packets,
which [no promise covers](../docs/protocol.md#what-is-not-proved) and the operator's network must stop. We have not measured the rate that it takes.
