# `get` with a masked receipt replaced the sealed one

*This page describes the code at b1aef5fb, which has since been removed.* [A later page](checking-not-guessing.md) has the fix for what remained.

**Who found it.** It was found by reading, and the test below confirmed it.

**How it showed.** A lab ran `put --wait-sealed`, and later `get` with a copy of the file's first, masked receipt. Its folder of receipts then no longer showed that the file had been sealed. The file itself was not at risk.

**The cause.** Both receipts are for one version, so they have one name in the folder, and the last to be written stayed.

**The fix.** A masked receipt that comes as a file is not written over a sound, sealed one for the same version and bytes.

**The test** is `own_receipts::get_with_a_masked_receipt_leaves_the_sealed_one_in_the_folder`. It fails without the fix.

**The cost.** `get` with a masked receipt checks one more receipt.

## What remains

An independent tester found that a masked receipt which comes from the gateway still replaces the sealed one. A gateway serves that again after its catalogue is put back from a copy that predates the seal. `audit` leaves the folder's receipt alone.
We have not tried to fix it. The same guard would do, but it must let through the receipt of a file that was saved again after a restore of the ledger.
`quick_receipts::an_old_catalogue_does_not_take_the_sealed_receipt_from_the_labs_folder` shows it, and is expected to fail.
