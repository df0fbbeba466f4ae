# `layout` let one machine hold all three copies of a file

**Found by** an independent tester, a model. With three machines of four, one and one nodes, nine of ten files had two or three copies on one disk. `status` warned of nothing, and losing that machine lost files.

**The cause.** Within a region, placement keeps replicas apart only by operator. `layout` took over the devnet's habit of giving each node an operator of its own, although it knows which nodes share a machine.

**The fix.** The nodes of a machine get one operator's key. With two machines, the larger gets two operators, so every sector is on both. Refusing lists of under three machines was rejected, since the guide offers `layout` for trials, and nobody expects one machine to outlast itself.

**Test.** `no_machine_has_enough_operators_to_hold_every_copy`.

**The cost.** A network of unequal machines holds less, since a machine now takes at most a third of all replicas. With two or three machines, uploads stop while one is down, since no third copy could be kept apart.

**What remains.** The ledger cannot move a node to another operator. In a network that release 0.2.0 laid out, all but one node of each machine must leave, and be registered again under that one's operator. The changelog gives that step.
