# A devnet could wait for ever for one founder

**Who found it.** The record does not say who started the two networks that hung.

**How it showed.** On an overloaded machine, two networks of about sixty never became ready. In each, three verifiers had finished the key ceremony, and the fourth logged that it was waiting for other founders, with two of its three confirmations.

**The cause.** A founder that has finished goes on confirming for one second. One that misses that finishes when it hears from the other's `verifier run`.
But `devnet` ran no verifier until every ceremony had ended, and `layout write` waited in the same way. Why the last confirmation was lost is not known. A link that closed under the load would do it.

**The fix.** Once one founder has finished, every founder has saved its share. Both commands now wait five seconds for each of the others, and then stop those that are left. These finish when the network starts. The ceremony itself is unchanged.

**The test** is `a_founder_that_misses_the_end_of_the_ceremony_does_not_stop_a_first_start`, in `tests/network/devnet.rs`. The same change in `layout write` has no test of its own.

**The cost.** None.
