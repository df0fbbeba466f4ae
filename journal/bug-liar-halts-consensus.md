# One lying verifier all but halted the ledger, and could fill the others' disks

**Who found it.** An independent review of f3a18aa found it, and [an earlier one](protocol-review.md#left-open-the-worst-first) had found the slow blocks that remain.

**How it showed.** A member sent two others 1,500 well-formed deals a second, which nobody had asked for, and blocks all but stopped. Its junk transactions also filled 461 MiB of blocks in 10 s.

**Cause.** A deal takes milliseconds to decode, on the one thread that also moves votes and blocks, and messages were limited only in number. Blocks were kept by number too, whatever their size.
A replaced member stayed connected for as long as its committee's blocks were kept.

**Fix.** On the channels for reports and for transactions, the time taken to decode and handle each message is charged to its sender, whatever its kind. What a peer sends beyond 4% of the thread is dropped unread.
Once the blocks take more than 4 GiB, none behind the last checkpoint is kept. A replaced member is disconnected 512 blocks after the handover.

**Tests.** In `consensus`: `a_member_that_sends_deals_that_nobody_asked_for_does_not_halt_the_others`, `blocks_that_take_too_much_room_are_deleted_however_many_should_be_kept` and `a_replaced_member_is_soon_disconnected_although_its_blocks_are_kept`.

**Cost.** While blocks are being stuffed, a verifier that falls behind needs a checkpoint sooner. A replaced verifier that is down for more than 512 blocks no longer learns of it and erases its share, so its operator must erase `secrets_dir`.

## Junk that slowed every block

After that fix a member's junk was still ordered, by honest leaders too, and every verifier checked its signatures. A full block has 16,384, which is about a second. Junk has two ways in, and each needed its own remedy.

**Through honest leaders.** What a peer gossips now waits until the verifier has screened it against its ledger, as it does a client's submission. That runs off the consensus thread, takes 16 from each peer in turn, and stops at 2 MiB a second
for each peer and class, since a liar can also sign valid votes without end. A transaction that is dropped by mistake, as by a verifier that lags, is gossiped again a second later, and its origin proposes it in its own turn.

**In the liar's own blocks.** Voters cannot screen those: a vote would depend on a state that has not been computed yet. So execution is bounded instead. After 64 forgeries the rest of the block is passed over, and after 64 transactions
of one author that changed nothing, so are that author's others. Signatures are checked ahead 256 at a time, so the bound holds for the parallel checks too. In the tests a block of 2,000 has 256 or 257 checked ahead.
Cutting a block short would let its leader discard honest transactions, by putting them behind forgeries. So each verifier returns to its pool whatever such a block took out of it.

We rejected one budget for all useless checks in a block: a liar's valid votes go first in honest blocks too, and would have used it up ahead of every client.

**Tests.** `a_member_that_keeps_sending_junk_does_not_keep_blocks_full` and the two after it in `consensus`, and `junk` in `ledger`. We have not timed a network under this attack again.

**What remains.** The limit is for each author, so a liar with 256 funded keys can still fill its own block with signatures to check. That costs about as much as proposing late, which it can always do.

Earlier we looked at two rations that need no state, and neither is enough. A leader could take only so many bytes a second from each peer's lanes. Alone, that would not cure the bug:
turns pass in milliseconds while transactions wait, so the liar's own full block in each rotation keeps execution busy, and honest transactions still queue behind it.
Voters could also withhold their votes from a leader that has proposed too many bytes. But each of its turns would then end in a timeout, of up to 0.9 s by default, which is about what its junk cost,
and a ration set too low would do the same to honest leaders in a burst. A liar can cause such timeouts anyway, by proposing late. So only taking its turns away removes the delay, and that is what replacing it does.

Decrypting and hashing what a member sends is not rationed either, since the links are a library's, which counts only messages. That work is in proportion to the bytes sent, so it is a flood of packets,
which [no promise covers](../docs/design/protocol.md#what-is-not-proved) and the operator's network must stop. We have not measured the rate that it takes.
