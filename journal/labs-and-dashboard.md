# What a lab need not take on trust

These options were weighed by reasoning. Only the chosen ones were built.

## Skipping what is saved

| go by | trouble |
|---|---|
| size and date | an instrument that rewrites a file in place can keep both, and the new data is then never saved |
| the ETag | it is the gateway's word, and for a file sent in parts it is not even an MD5 of the whole |
| a list on the lab's disk of what was sent | lost with the laptop, and wrong once someone else overwrites the name |
| **the receipt, checked against the bytes** | every file is hashed again on each run |

We guessed that a receipt was enough. [A review](second-review.md) pointed out that one outlives its term, so `put` now also asks the ledger whether the sectors are still kept.

Resuming needs no state of ours either: the gateway lists the parts that it has, and a part's MD5 only spares sending it. A wrong guess there is caught by the receipt.

## The last proven window

An audit should say when each replica was last proved. The ledger's fault bits cannot: a replica with no fault in window 40 may not have existed then.
A window in each of 60 million holdings would have cost 480 MB with its padding, so the *sector* notes when it last changed, and a replica counts as proved in the latest window after that which its node passed whole.
That errs only towards an older date. Our first version read the fault bits, and would have called a replica proved in a window in which it was [still void](abstention.md#debts).

A gateway could also leave a file out of its listing, and no proof shows that a list is complete. So the audit adds every name for which the lab has kept a receipt.

## The dashboard

Pages are made by the binary and not in the browser. A browser cannot speak our TLS with raw keys, so it would have needed a server anyway, and would have been sent all 3,000 nodes every few seconds to show 50.
Checking receipts in the browser would keep their keys from the server, but needs a second implementation or a WebAssembly build. So the page warns, and listens on loopback.

The time left for repair comes from the pace that the dashboard has seen. The ledger knows no sealing rates, and a formula would not notice a flood that had stalled.
