# Timing proofs by the kernel

## The problem

A verifier took every stall of its own to have delayed every proof that was under way. So while verifiers were overloaded, a node that answered a tenth of a deadline late was excused each time. It [got no verdict](checking-the-limits.md), and in [the storm](bug-storm-faulted-honest-nodes.md) two such nodes passed.
Most stalls delay nothing, because the challenge has left and the node is still working.

## The options

Only the last was built. The others were ruled out by argument.

| option | why not |
|---|---|
| Date the reply with `SO_TIMESTAMPNS`, and judge by that alone | The stamp is that of the last packet that was read. A later roll call's reply on the same connection would make an honest proof late. A cheater could also send its last packet first, and the leaves afterwards. |
| Disregard every stall between the challenge's departure and the proof's arrival | A machine that is paused receives nothing, and a full socket holds the node up. Both would fault honest nodes. |
| Disregard a stall that a long silence follows | It is sound, but it clears only the first stalls of a deadline, and overload has them throughout. |
| **Ask the kernel, from a thread that does nothing else** | |

Our first guess was that one receive time would settle both answers. It only shows that a proof had come by then. To say no, a verifier must know that the proof had **not** come.

## The choice

**Yes.** A reply is dated by the kernel's last arrival of data in order, from `TCP_INFO`, plus 10 ms for that clock's grain. So a proof that came in time and was read late now counts.

**No.** The connection notes when it has handed the whole challenge to the kernel. From then on a thread wakes every 10 ms, counts the time if it woke punctually, and reads how many bytes the kernel has received.
While those are fewer than the reply turns out to have, and under 16 KiB, the node had not answered and was not waiting for us. The judge counts that time as the node's own, whatever the runtime was doing. Queues on the link are allowed for as before.

## The measurement

A devnet had four verifiers, six nodes and a deadline of 500 ms, on three cores of a busy machine. One node was `rogue latecomer`. For 50 s, `ptrace` stopped each verifier's proof threads for 50 ms at a time, with 100 to 200 ms in between.

| | late proofs | excused | the cheater's windows | honest windows that failed |
|---|---|---|---|---|
| release 0.2.1 | 380 | 322 | no verdict | 0 of 10 |
| now | 376 | 212 | failed, failed, passed | 0 of 15 |
| now, with `repair_after = 8` | 376 | 157 | failed all three | 0 of 15 |

The window that passed came after enough failures for the node's replicas to have been replaced. We did not record that, so the last run kept them in place. We suspect that most of the remaining excuses come from the new thread being woken late, since the cheater leaves a margin of only 50 ms.

With whole verifiers frozen, `cargo xtask cheat short --brief --stalls --windows 20` had 39 void slots. Cheaters failed 179 of 180 windows, and honest nodes none of 120. A first run of two windows judged every node rightly too, but it had no void slot, which `cheat` reports as a failure.

The tests are `a_node_that_is_late_by_a_tenth_is_faulted_although_the_verifier_is_overloaded` and those in `crates/net/tests/loopback/timing.rs`.

## The cost, and what remains

A verifier has one more thread, and a second descriptor for each connection to a node. It makes one system call for each reply, and one every 10 ms for each that takes over 100 ms. That was not measured at full size.

A stall still excuses a late proof if the whole process or machine was stopped, since nothing then shows that the kernel ran. So it does if the node sends other bytes first, or makes the verifier dial again. No proof is excused after two deadlines, and a reseal takes at least four.
A verifier that stalls too much to give a silent node its time still sits the round out.
