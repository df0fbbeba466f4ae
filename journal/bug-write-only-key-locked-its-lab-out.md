# A write-only key kept its lab's owner from uploading

**Who found it.** An independent tester, a model.

**How it showed.** The key stalled 5,200 small puts, and each of the owner's then got `SlowDown` from an idle network.

**The cause.** Admission counted all of a tenant's puts in one queue.

**The fix.** Keys with limits have a second queue. A queue for each key would have let a tenant escape admission by issuing keys.

**The test** is `a_limited_key_s_stalled_puts_do_not_shut_out_its_owner`.

**The cost.** A tenant can queue twice as much. One limited key can still have the lab's other limited keys refused, until the owner revokes it.
