# A test's stopped network could lose its ports

**Found by** reading, after `every_slip_gets_one_line_that_says_what_to_do_and_costs_nothing` failed once in CI. Its message was not kept, and it passed 15 times of 15 by itself, so it is **not shown** that this was the cause.

**The cause.** A devnet claims its ports only while it runs. That test keeps a network stopped for half a minute, while about twenty others start on random ports, so by our estimate one run in 25 loses a port. A dozen other tests have shorter gaps.

**The fix.** The tests' rig takes the claim over when its devnet ends, and gives it back just before the next start. No test's steps or limits changed.

**Test.** `no_other_devnet_gets_the_ports_of_a_test_s_stopped_network`.

**The cost.** None.
