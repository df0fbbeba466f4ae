# A sealed receipt named a repair that had only been sampled, and was forged

**Who found it.** An independent check of edbb896 against the promises found it.

**How it showed.** A holder of sealed files died, and a cheating node repaired its replicas with the last segment of each faked. Where the sample missed that segment, the cheater got the seat.
`?receipt=sealed` then gave a certificate that named the fake as sealed, `verify` accepted it, and a lab could take it as leave to delete its own copy. Verifiers found the same replica forged when the backlog reached it, which in a flood takes days.
The other two replicas were sound, so no data was lost.

**Cause.** A certificate named whoever had the three seats. The only guard was for a first replica that had been replaced before it had sealed its tail. So a certificate could name a sampled repair, a repair of a repair,
one that was already known to be forged, or an honest one with a placeholder for the file's segment. A rebuilt catalogue put such certificates into ordinary receipts too.
The waits for a seal looked only at proofs, which a replica with one faked segment passes.

**Fix.**

- For each seat, a certificate names a copy that verifiers have decoded for all the segments that it covers. While the replica in the seat is not one, that is the old copy, which the ledger keeps until then. The certificate is not withheld, since a rebuild and an audit of renewals need it.
- The gateway and `put --wait-sealed` each ask the verifiers whether every repaired replica of the file has been decoded, and wait until it has. That is a new question, `ledger/decoded/1`, so verifiers of the previous build cannot answer it wrongly.
- Version 9 of the rules no longer counts a replacement as confirmed beyond its first placeholder. It also keeps a sector's old copies while the certificate would otherwise name one node twice, as when a node that lost one seat has been given another.

**Tests.** `sealed_certificates` has a test for each kind of wrong name, and the ledger's random histories check the certificates after every block.
`own_copies::nothing_vouches_for_a_file_until_its_repairs_have_been_decoded` covers the waits, with a rebuild and a read by receipt before the decode.
`what_a_decoded_replacement_had_sealed_stays_sealed_when_it_is_lost` used to expect a certificate that covered a placeholder. Its lost segment now comes after the certified ones, and its old case is a test of its own.

## The cost

- A wait for a seal lasts until the file's repairs have been decoded, and takes one more question for each of them. A receipt that is made meanwhile can name a node that has died.
- If a node was replaced before it had sealed a segment, and an earlier segment of that sector is lost, no copy in that seat has both. Files in the later segment keep their masked receipts, and a wait for their seal lasts until the lost segment is found.
- When a node has moved to another seat, the sector's old copies, and any collateral on them, are held until the repair of its first seat has been decoded.
- A ledger under version 8 must release old copies as it did. In that same case it may know of no three decoded copies on three nodes, and then gives no sealed certificate for the sector until the decode. A rebuild waits for that sector, and `audit` calls its files not sealed yet.
  The same can happen, until a lost segment is found, in a seat that was repaired three times under version 8, even after a restore.
- In a rolling upgrade the two builds sign different certificates for a sector with a sampled repair or a placeholder, so it gets none while neither has 2f+1 verifiers. Until more than f are upgraded, the old certificate can still be made.
- Receipts that earlier builds gave are not recalled. A wait for a seal may return one from the catalogue, but only once the replicas that have the seats now are decoded and proven.
