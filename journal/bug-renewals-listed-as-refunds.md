# A statement listed every renewal under "(refunds)"

**Found by** an independent tester, a model.

**How it showed.** Each bucket's row had 0 for renewals, and their sum was in the row with no bucket.

**The cause.** A renewal's entry is in no bucket, and has the bucket's name as its key. The charge went by the entry's bucket. The existing test had named its renewal like a file.

**The fix.** The charge goes by that key. The catalogue's review moves what 5031f425 had counted, as far as the renewals' entries last, which is a term. Anything older stays in its row, which is now called "(no bucket)" unless it has only refunds.

**Tested by** `a_renewal_is_charged_to_its_bucket`, in `catalogue`.

**The cost.** None.
