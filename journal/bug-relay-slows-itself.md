# Each relayed batch made the next one slower

**Who found it.** An independent tester, a model.

**How it showed.** With each of three nodes cut off from another verifier, puts went from 0.2 s to 5 s within a minute.

**The cause.** The gateway relays after a batch's typical time and 0.1 s more. A relayed batch's time includes that wait, and it counted towards the typical time.

**The fix.** A batch does not count if the relay got as far as passing on an opening before the receipt came. TCP treats the round trip of a resent packet in the same way.
We rejected leaving out every batch whose relay had begun. On a network that is merely slow, the typical time could then never rise, and every batch would be relayed in vain.

**The test.** `files_that_all_need_the_relay_do_not_get_slower_and_slower`. Its p99 was 3.5 s before, and must be under 1 s.

**The cost.** None.
