# After a restore, a copy was acknowledged on pieces that the ledger lacked

**Who found it.** An independent tester, who copied files from after the backup while the restored network had no fresh proofs.

**How it showed.** The copy, or a repeated upload of the same bytes, got 200. `audit` failed for it for good, and after the next rebuild of the catalogue it was gone.

**The cause.** A copy shares its source's pieces unless the ledger shows that they are not kept. For a window or two after a restore the ledger can show nothing, because its proofs are as old as the backup.
So the copy shared a batch that the restore had cut off its segment. The gateway checks its entries once after a restore, and the copy was made after that check, so nothing saved it again.

**The fix.** No new version shares a piece that lies in a sector from before the latest restore. A sector's id shows that, so it takes no proof and no question. The bytes are read and written anew, as for a source whose term is too short.
That also covers the early parts of a multipart upload, and a certificate that shows a renewal which the restored ledger has forgotten.

**The test** is `a_copy_or_a_repeated_upload_shares_no_piece_from_before_a_restore`.

**The cost.** Such a copy is priced as an upload, and so is an upload that is first sent before a restore and repeated after it. Only recent files could be shared in any case.
