# A stranger stopped uploads by announcing a sector that does not exist

**Who found it.** [The third review](third-review.md#left-open-the-worst-first), an independent one, noted the cause, and an independent review of f3a18aa showed that it stops uploads.

**How it showed.** A key with no credit kept 150 announcements of a future sector open at each node. No gateway that the nodes had yet to meet could save anything.

**The cause.** A node has 16 turns for asking the ledger about a sector. The ledger does not answer about a sector until that exists, so each question held its turn for ten seconds, and all unknown callers shared one line.

**The fix.** On such a turn the node first asks whether it keeps the sector, which the ledger answers at once. If not, the sector may still be one that is just being placed, so the node waits for it,
but on one of 16 other turns. If those are taken, the caller is told that the node is busy, and its next try finds the sector. Unknown callers now take turns by their address.

**The test.** `a_stranger_who_announces_a_future_sector_shuts_out_no_new_owner`.

**The cost.** One more question to the ledger for each new sector. Gateways announce sectors ahead of their first batch, so a receipt seldom waits for it.
