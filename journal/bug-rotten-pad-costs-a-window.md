# Rot in a lent pad cost an honest node a window

**Who found it.** The project's own record [admitted it](sampled-masked-copies.md), and an independent tester, a model, reproduced it.

**How it showed.** A node's pads were overwritten while its masked batches stayed sound. It missed openings, and lost that replica's pay for the window.

**The cause.** Each opening of a masked batch includes a page of its pad. Sealing a pad again takes longer than a deadline by design, and a verifier cannot tell a rotten pad from one that was dropped to save room.

**The fix.** At a lane's first batch, a node makes a second copy of its pad. Any read that the pad fails goes to that copy, while the pad is sealed again. The copy is deleted with the masked batches.

| rejected | why |
|---|---|
| Parity | It does not cover a pad that is wholly overwritten or deleted |
| Keep lent pads in memory | That takes gigabytes |
| Work out the pad from a peer's plaintext | It would help a node that drops its pads to answer in time |
| Set more room aside | Every node would lend a third fewer pads |

**The tests.** `a_sound_masked_batch_is_proved_although_its_pad_has_just_rotted`, and `a_rotten_pad_that_masks_a_batch_is_sealed_again_and_faults_nobody`, which is as strict again as it was in release 0.1.

**The cost.** A node writes one more segment for each lane, without a sync, while the verifiers vote on its first batch.

**Two holes that this left,** both found by reading:

- The copies borrowed only the room that is set aside for batches, so once batches filled over half of it, some pads had none. They now borrow the disk's free room too, and are deleted when that runs short.
  The test is `a_rotten_pad_costs_no_opening_although_every_pad_masks_a_full_segment`. A busy node now writes a copy for every lane.
- A copy was made once and never checked, so one that a power cut had torn stayed so. The node now checks them all at its start and one at a time afterwards, and makes any that is damaged or missing.
  The test is `a_spare_pad_that_is_torn_or_missing_is_made_again`.

**The second fix.** On a first disk with under four free segments for each pad, some pads still had no copy. Borrowing room was the mistake: it also made a node write a whole copy for every lane, which is three more disk bytes for each byte saved, and far more for a lane that is nearly empty.
The copy is now written and synced once, with the pad, in room that is set aside, and a pad is not offered without it. That deleted the two thresholds, the trimming and the lock around half-written copies. A pad of an earlier release gets its copy just after the node starts.
The option had been rejected above because every node would lend fewer pads. That was wrong: the quarter of the disk limits pads only on a disk of a few GB. The test is `nor_does_it_on_a_disk_that_is_nearly_full`.

Reading the code showed one more hole. A node that started without a pad's file deleted the spare as an orphan. The spare now stands in for the pad, and the test is `nor_does_it_if_the_node_starts_without_the_pad`.

**What remains.** Rot in both copies still costs a window, as rot in the batch itself does.

**What it costs.** We timed `cargo xtask wan small --seconds 60 --settle 30` on a disk, three times each in turn, on 32 cores without AVX-512 and with a seal of one round. The new build had this and the other fixes that came with rules 12.

| | release 0.2.1 | the new build |
|---|---|---|
| p50 receipt, s | 0.341, 0.342, 0.343 | 0.343, 0.343, 0.342 |
| p99 receipt, s | 0.488, 0.476, 0.524 | 0.507, 0.492, 0.403 |
| bytes that nodes wrote for each byte saved | 82, 79, 85 | 163, 139, 132 |

We had expected fewer writes, and got 1.7 times as many. That run saves 80 MB while the nodes are still making gigabytes of pads, and each pad is now written twice, which we take for the cause. The saving for each lane should show only once the stock is made and lanes are full, and has not been measured.
