# A gateway said that it was ready while every upload failed

**Who found it.** An independent tester, a model.

**How it showed.** A node that was alone in its region had a failing disk. It was in every sector, every upload got 503, and `/_ready` gave 200.

**The cause.** Readiness asked only for an open lane whose nodes answer probes. It took no notice of what became of the batches.

**The fix.** Once a batch has run out of tries, the gateway is not ready for 30 s, or until another is saved. Without that limit, a gateway behind a load balancer might never be sent the upload that would clear it.
We rejected asking for a lane with no avoided node. A node is avoided for up to four minutes after a passing stall, while uploads succeed.

**The test.** `a_gateway_whose_batches_all_fail_is_not_ready_until_it_is_time_to_try_again`, which failed before.

**The cost.** `/_ready` may fail for up to 30 s after the fault has ended.

**What remains.** Until some upload has failed, the gateway cannot know of a node that offers pads and then declines batches.
