# A write-only key kept its lab's owner from uploading

*This page describes the code at b08ee0dd. [One admission controller](admission.md) has replaced its rules for refusing uploads.*

**Who found it.** An independent tester, a model.

**How it showed.** The key stalled 5,200 small puts, and each of the owner's then got `SlowDown` from an idle network.

**The cause.** Admission counted all of a tenant's puts in one queue.

**The fix.** Keys with limits have a second queue. A queue for each key would have let a tenant escape admission by issuing keys. Within it, a light key is let in beside one that floods, up to 256 puts for all such keys together.

**The tests** are `a_limited_key_s_stalled_puts_do_not_shut_out_its_owner` and `nor_do_they_shut_out_other_limited_keys_whose_number_gains_a_tenant_little`.

**The cost.** A tenant can queue twice as much. Beside a flood, each other limited key can queue only 1 MiB or one larger put, until the owner revokes the flooding key.
