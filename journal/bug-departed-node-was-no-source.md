# An evicted node with the last copy was no source

**Who found it.** The project's own record admitted it, in [the cost of offers](offers.md#the-cost). An independent tester, a model, reproduced it.

## How it showed

A node was replaced and evicted while it was down. The sector's three holders then lost their disks, and the evicted node came back with its own. The files could not be read by name, and were never repaired.

## The cause

Readers asked only the holders that the ledger lists. A copy gets on that list by being offered, and the ledger takes no offer from a node that has left.

## The fix

The ledger still knows each such node's last address. When every listed holder has failed a read, the reader now asks those that still answer. Gateways, nodes and the command line share that reader.
So the file reads by name, and holders with empty disks heal from it, which keeps the old receipts good.

If the holders are dead, or have been replaced with placeholders, nobody heals, and the ledger deals no repair. For that case the gateway asks each such node once a window which of its sectors are on standby there, with the new call `node/standby/1`.
The job `rescue` saves their files again if a segment is lost, or if no replica has passed for `repair_after` windows.

| rejected | why |
|---|---|
| The search that receipts use | It starts from a receipt's first holders and the directory, and so misses a node that got its copy by repair. It also calls every member for each lost file |
| Rescue only what the ledger lists as lost | A sector whose holders are all absent is never listed |
| Let such a node offer | That is the simplest, and needs no gateway, but it changes the ledger's rules |

## The tests

`holders_with_empty_disks_refill_them_from_an_evicted_node` and the others in `tests/network/departed.rs`.

## The cost

A read that every holder has failed may wait a second more for the list of those nodes, which a reader fetches at most eight times a window. A departed node that stalls can delay such a read by 5 s and 4 s for each megabyte.

## Offers from a node that has left

That fix left a file with dead holders in need of its gateway, and its old receipt read it only while the departed node ran. So rules 11 take such a node's offer of any segment that no present holder serves.
Once verifiers have read it, the node is a leaving member again, and the sector is repaired as usual. The ledger records the windows in between, so that no verdict appears for them afterwards.

We first meant to take the node back as soon as it offered. But an operator can have any number of departed keys, and members that fall silent together look like an outage. For the same reason, only one such node of each operator offers for a sector at a time.

The tests are `a_sector_is_rebuilt_from_a_node_that_had_left_which_then_leaves_again` and `a_file_whose_holders_are_dead_is_repaired_from_an_evicted_node`. The gateway's rescue is now needed only under rules 10 and for a node that cannot offer. Its test is `the_gateway_saves_it_again_if_that_node_cannot_offer_its_copy`, which cuts that node off from the verifiers.

It costs one more table on the ledger. A node with no stake can now make verifiers try four reads at a time, while some sector has a segment that nobody serves.

## A node that has left and moved

Such a node was found only at the address that it last had. It already sent the ledger its new one, as any node does, and was refused. Rules 12 take that offer, and a reader asks the ledger again for the address of each such node that has not just answered.
An operator can have any number of departed keys, so their offers get no free pass into a crowded slot. The test is `an_evicted_node_is_found_and_repaired_from_at_a_new_address`.
