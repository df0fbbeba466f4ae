# One tenant erased another's access log

**Who found it.** An independent tester, a model.

**How it showed.** A tenant with no credit issued twelve keys, and sent a large batch delete with each. A quiet tenant lost its older lines, and the logs outgrew their limit.

**The cause.** Pruning spared each key's newest file, since that might be open.

**The fix.** It spares none, so the busiest tenant always loses its own. A gateway begins a new file if its open one has been pruned.

**The test** is `a_tenant_with_many_keys_takes_no_room_from_a_quiet_one`.

**The cost.** Each append makes one `fstat`.
