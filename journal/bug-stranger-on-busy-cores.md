# One stranger could get uploads refused on a machine that was short of cores

**Who found it.** An independent check of the promises.

**How it showed.** One address opens thousands of connections, sends 512 calls on each, and reads no reply. In the check's scenario `hostile` (seed 19635951), 59 of 138 requests got a 503 meanwhile.
With eleven processes and the stranger alone on three cores, none of 196 requests failed, though uploads took up to 4.8 s. With two busy loops beside them, requests failed in 3 runs of 3. No answer was wrong, and no node was faulted.

**The cause.** An address could take half of each runtime's threads, however little processor time the machine had left. The kernel's accounts of the threads confirm it. In one attack the eleven processes got 40 s of processor time,
of which about 23 went to the stranger's calls, and their threads waited for a core about twelve times as long as they ran. The verifiers fell behind, and the ledger refused the gateway's batches.

**The fix.** Each thread that runs calls reads from the kernel how long it has waited for a core (`net::scarcity`). Once that is over half as long as it has run, an address is charged for its processor time
at a price that rises with the square of the wait, up to 32 times. So its share shrinks from half of the threads to a sixty-fourth of a core for each thread, and no further. Nothing is refused or closed.

At first an address paid the ordinary price for ten minutes after any known key had called from it, so a crowd of nodes or gateways behind one address was treated as before, handshakes included.
A verifier knows the keys that have [rations of their own](../docs/operations/verifier.md). A node knows the other nodes, and the owners that have announced batches to it since it started.
Closing connections that take no replies would have stopped only this script, and not a stranger that reads its replies.

**The tests.** In `net`, `a_stranger_gives_way_while_the_machine_is_short_of_cores` and `nobody_gives_way_behind_the_address_of_a_known_key` each share one core with five busy threads.
The first replaces a test that was expected to fail, which took a trusted caller's debt for the sign of a shortage. That would have let one lying verifier slow every other caller, and no trusted caller is in debt in this attack.
On three cores with two busy loops, which other work shared too, three attacks failed 21 of 82 requests before the fix, and none of 404 after it. No request failed in any of the seven attacks of `hostile` with the first seed.

**The cost.** On a machine that is that busy, an honest address with no known key, such as a reader with receipts, is slowed if it needs more than that sixty-fourth.

## A stake, or dozens of addresses

That fix left the old share to anybody with one sector's price in an account, and a sixty-fourth to each of any number of addresses. Being known was all or nothing, and nearly free.

Now a key has a [weight](bug-one-payer-holds-up-demands.md#a-hundred-keys), and the price of an address's time is at most the inverse of its heaviest key's weight. The payer of all the storage keeps its whole share, and a mere balance buys no more than a stranger gets.
At a node, an owner's weight is its part of that node's lanes.

- Addresses that weigh under a hundred-thousandth have one share among them. A key's weight counts at eight addresses at most.
- An address is left out of that share until its first handshake ends, so thousands of nodes can call a verifier that has just started.
- A handshake from a known address runs at the ordinary price, since a heavier key may be calling. The rest is charged when it ends, by the key that it showed.

| option, argued and not built | why not |
|---|---|
| Raise the price for any known party that has used up its share | An honest gateway does that whenever it sends to a busy node, and would be held to a sixty-fourth for as long as it wanted more |
| The same, after seconds of unbroken use | A party could stay just under the threshold |
| A share for each known key | Keys that hold a balance are cheap, and each would add a share |

`a_party_with_a_stake_gives_way_too_if_it_takes_all_that_it_can` was expected to fail, and passes unchanged. Three more tests in `net::meter` and one in `net::homes` hold the rest. No attack by a staked party was run on whole processes.

**The limit.** An address above that weight always has a sixty-fourth. A party with dozens of nodes, or dozens of such payers, looks like dozens of honest ones, and takes turns with them. Small honest payers take turns with strangers while the machine is short of cores.
