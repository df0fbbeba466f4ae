# Verifiers that were short of CPU never gave up on a node

**Who found it.** CI, whose host took much of the CPU for minutes. Three tests in `cheating_tails.rs` failed together, and CI kept none of their messages.

**How it showed.** We ran the three on four cores, and took 72% of each core away in bursts of about 200 ms. All three failed.
The node that drips its seals got them all accepted, and the one that dawdles stayed masked without a fault. The one that shows no seal refused a verifier about 160 times in four minutes, and no verifier gave up.
Two of the three also failed with 78% in bursts of 40 ms. None failed with 45% or 65% in bursts of 15 ms, or with 55% in bursts of 120 ms. That CI's failures had this cause is an inference.

**The cause.** A verifier that had lost over a quarter of the last deadline to stalls called itself troubled, and counted none of its wait for any node.
Under those loads each verifier had about half of its time, by its own measure, and was troubled in 99% of the samples or more. Slots went on counting.
So while two of four verifiers were that busy, no inspection could end as undelivered, and a committed seal could stay unshown for as long as that lasted.

**The fix.** The wait stretches instead. As before, it runs at full speed while the verifier has three quarters of its time. Below that it slows in proportion, so a node has no less of the verifier's attention than it could have had before.
It still stops when the verifier has under a quarter of its time, when its link is full or cut, or when no recent slot shows that it reaches the nodes. Its calls may then fail through no fault of the node.

**The tests.** `a_verifier_that_runs_half_of_the_time_goes_on_timing_the_nodes` fails with the old threshold, and `our_own_stalls_stretch_a_wait_and_do_not_stop_it` fails if stalls are not taken off.

Two of the network tests also had faults of their own.

- The dawdler's test saved its 30 sectors one by one, so a slow machine made seals no faster than the node handed them over. It now saves them at once. Its limit of two windows also counted the verifiers' stalls, which the protocol does not. It now leaves out the time in which the machine did not run the test.
- The tests of an unshown seal went on when one verifier had given up, but the ledger needs three. They now wait for three. We saw this in the code, and not in a run.

With these changes all three passed under both loads, in one run each. So did the other 24 tests of `cheating_tails.rs` and `outages.rs`, under the first load.
We then ran the three three more times under those loads, with other work on the same cores. The dripper's and the unshown seal's tests passed each time, but **the dawdler's failed each time, so it still depends on the machine's speed.**
Twice its limit ran out, once just as three verifiers gave up. Its own stalls seem to understate theirs. Once a batch got no receipt in its setup, which saving 30 at once may have caused.
Under that load the dawdler's test still fails if verifiers have no longest wait, and the unshown seal's test fails if a redemption need not show the seal.
On a machine so slow that a cheater commits late, the dripper's and the dawdler's tests pass for that reason alone, as they did before.

**The cost.** Busy verifiers can now fail a node that delivers nothing, as idle ones always could. No message, ledger rule or stored format changed, and the write path is untouched.
Verifiers that have under a quarter of their time still give up on nobody. We left that, since their slowness must never be a node's fault.

This fix [first faulted nodes that were in maintenance](bug-stalled-verifiers-timed-an-absent-node.md).
