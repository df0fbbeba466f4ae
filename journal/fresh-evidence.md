# Health is evidence with an age

## The problem

An independent check killed every node of a `rig` network and erased their disks. Two minutes later `audit` said "All passed", `status` had no warning, and `put` skipped the file.
Verifiers that hear from no node abstain, so no slot counted and no replica failed. Every tool read "has not failed" as "is safe", and the ledger had no date by which to tell them apart.

The earlier checks missed it because each stayed within the assumptions (a quarter of the nodes in touch), and because they judged reads, receipts and verdicts. None judged what the tools told a lab.

## Dating a proof

| option | trouble |
|---|---|
| The client watches the ledger until a new slot counts | It needs no clock, but every command waits several slots, and it cannot date a sweep or a window |
| Each verifier remembers when it last saw a slot count | A restart or a replay of old blocks resets that |
| Dates on the ledger, compared with the client's clock | A client whose clock is a day slow takes a day-old proof for fresh |
| A separate vote with each verifier's time | One more signature per verifier and slot, and it dates a slot by when it was ordered, which after a halt is long after the proofs |
| **The clock in each report, compared with the verifiers' clocks** | Six bytes a report, and one more call for a client |

The ledger takes the (f+1)th latest clock and not the greatest so far. A running maximum would keep one bad jump of the clocks for ever.

Our first plan was one date for the whole network. That is not enough: slots go on counting while one node is void in all of them, and its replicas go on passing.
A date for each node would rewrite 3,000 rows every slot, so a node has a date only while it is not answering.

We also first planned to ask only when the last window closed. After a day's outage the interrupted window may close within one slot, with nearly all of its sweep a day old.
So the limit is on when the last complete window began. The price is that audits fail for up to two windows after a long outage.

## What `put` does without evidence

Skipping would be a false assurance. Sending everything again would charge a lab for its whole archive because of an outage, on a network that probably cannot save it. So `put` fails and says why.
If the network is proving and only this file's replicas are not, it sends the file again. The gateway used to share the old segments whenever it could still read them, which would have undone that, so it now applies the same test.

## A checksum in a receipt is the gateway's word

The network certifies that an entry was saved, not that its checksum is true. A gateway could answer `renew` by saving zeros under the old checksum. `renew` and `audit` compared the two checksums,
and `audit --read` checked the zeros only against the gateway's own new roots. The earlier tests' lying gateway could only alter receipts, which breaks their proofs; it never had the network certify a lie.

| option | trouble |
|---|---|
| Read both versions and compare | Twice the reading, and impossible once the old term is over |
| Hash the new bytes and compare with the old checksum | The old checksum may never have been checked, and a file sent in parts has none for the whole |
| **Encrypt the new bytes under the old receipt's keys, and compare with its roots** | One read of the file for each renewal |

Two receipts that name the same ciphertext under the same keys need no read.

Looking for the same trust elsewhere found three more cases:

- `get` kept any valid newer receipt, after which audits approved of that version. It still fetches an overwritten file, since colleagues do overwrite files, but warns and keeps the receipt only with `--accept-changes`.
- Receipts are filed by version number, which the gateway chooses, so a reused number replaced the lab's own receipt. That is now refused.
- `renew --days` paid for whichever sectors the gateway named. It now holds them to the lab's receipts first.
