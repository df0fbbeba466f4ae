# One stranger could get uploads refused on a machine that was short of cores

**Who found it.** An independent check of the promises.

**How it showed.** One address opens thousands of connections, sends 512 calls on each, and reads no reply. In the check's scenario `hostile` (seed 19635951), 59 of 138 requests got a 503 meanwhile.
With eleven processes and the stranger alone on three cores, none of 196 requests failed, though uploads took up to 4.8 s. With two busy loops beside them, requests failed in 3 runs of 3. No answer was wrong, and no node was faulted.

**The cause.** An address could take half of each runtime's threads, however little processor time the machine had left. The kernel's accounts of the threads confirm it. In one attack the eleven processes got 40 s of processor time,
of which about 23 went to the stranger's calls, and their threads waited for a core about twelve times as long as they ran. The verifiers fell behind, and the ledger refused the gateway's batches.

**The fix.** Each thread that runs calls reads from the kernel how long it has waited for a core (`net::scarcity`). Once that is over half as long as it has run, an address is charged for its processor time
at a price that rises with the square of the wait, up to 32 times. So its share shrinks from half of the threads to a sixty-fourth of a core for each thread, and no further. Nothing is refused or closed.

An address pays the ordinary price for ten minutes after a known key has called from it, so a crowd of nodes or gateways behind one address is treated as before, handshakes included.
A verifier knows the keys that have [rations of their own](../docs/operations/verifier.md). A node knows the other nodes, and the owners that have announced batches to it since it started.
Closing connections that take no replies would have stopped only this script, and not a stranger that reads its replies.

**The tests.** In `net`, `a_stranger_gives_way_while_the_machine_is_short_of_cores` and `nobody_gives_way_behind_the_address_of_a_known_key` each share one core with five busy threads.
The first replaces a test that was expected to fail, which took a trusted caller's debt for the sign of a shortage. That would have let one lying verifier slow every other caller, and no trusted caller is in debt in this attack.
On three cores with two busy loops, which other work shared too, three attacks failed 21 of 82 requests before the fix, and none of 404 after it. No request failed in any of the seven attacks of `hostile` with the first seed.

**The cost.** On a machine that is that busy, an honest address with no known key, such as a reader with receipts, is slowed if it needs more than that sixty-fourth.

**What remains.** The old share is still open to a party that has a stake, that shares an address with one that has, or that has dozens of addresses. A lower share for all unknown addresses together would also ration
the handshakes of thousands of honest nodes after a verifier's restart. On a kernel without `/proc/thread-self/schedstat` the share stays fixed.
`a_party_with_a_stake_gives_way_too_if_it_takes_all_that_it_can` shows the first case, and is expected to fail.
