# A change of seal stopped every upload

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** Three windows after `treasury change-seal`, a gateway that had saved a large file refused every upload until it was restarted. Nothing had failed.

**Cause.** A sector can use only pads of the seal that it was opened with, and nodes withdraw their old pads three windows after a change. A node reported its free pads as one number,
whatever their seal. So the gateway took its old sectors for usable, sent each batch to them 32 times, and refused it. A missing pad rightly never counts against a sector,
so none was closed, and since they all counted as spare, no new one was opened.

**Fix.** Nodes report their free pads for each seal, and the planner counts only those that a sector can use. That also keeps batches from a new sector whose nodes have only old pads so far.
The gateway reads the current seal from the ledger. It closes an idle sector of another seal once that sector's nodes are short of its pads and all have pads of the current one.
The last condition keeps it from paying for sector after sector during the two windows in which the ledger may still give a new sector the old seal.

**Tests.** `uploads_go_on_after_the_nodes_have_withdrawn_the_pads_of_a_replaced_seal` runs a real network, and `uploads_go_on_when_the_pads_of_all_open_sectors_are_withdrawn` runs the planner on virtual time.

**Cost.** Nodes answer a new call, `node/free-pads-by-seal/1`, and a gateway sends no batch to a node that lacks it, so nodes must be upgraded first. A gateway asks the ledger one more question every three slots.
After a change of seal it pays the opening fee for each idle sector that it replaces.
