# With a key that had only ever audited, `audit` passed over a removed file

**Who found it.** An independent check found it, with an honest gateway.

**How it showed.** A lab saved with one access key and audited with another, as a nightly job with a read-only key does. Those audits never kept the receipt of a version that another tool had saved again, so [the lab's only receipt could run out](bug-own-receipt-ran-out.md),
and a file that was put back after `rm` was never watched again. And if another tenant in the same folder had deleted its own file of the same name, the removal of the lab's file went unnoticed.

**The cause.** A key is sure of its tenant only once a receipt has been kept through it, and `audit` kept a later receipt only for a key that was sure. Among receipts in doubt, the highest version alone spoke for a name, even if it was deleted.

**The fix.** A later version of the same bytes is kept for any key, if it names the same tenant and gateway as the lab's receipt. Among receipts in doubt, one that is not deleted comes first.

**The test** is `own_receipts::a_key_that_has_only_ever_audited_watches_files_as_the_first_key_does`. It fails without the fix.

**The cost.** Such a key fails an audit for another tenant's file of a name that the lab has deleted, until it is given `--tenant`.
