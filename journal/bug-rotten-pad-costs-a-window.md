# Rot in a lent pad costs an honest node a window

This bug is open.

**Who found it.** The project's own record [admitted it](sampled-masked-copies.md), and an independent tester, a model, reproduced it.

**How it showed.** A node's pads were overwritten while its masked batches stayed sound. It missed openings, and lost that replica's pay for the window.

**The cause.** Each opening of a masked batch includes a page of its pad. Sealing a pad again takes longer than a deadline by design, and a verifier cannot tell a rotten pad from one that was dropped to save room.

**What a fix needs.** Parity or a second copy of each lent pad would cover small rot, for more room and more writes. Nothing on the node can cover the loss of all its copies. No fix has been tried.

**The test.** `a_sound_masked_batch_is_proved_although_its_pad_has_just_rotted` is expected to fail.
