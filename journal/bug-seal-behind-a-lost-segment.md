# A file behind a lost segment never got a sealed receipt

**Found by** the project's own review. The guide to receipts admitted it.

**How it showed.** A node was replaced before it had sealed a file, and an earlier segment of the same sector was lost. Each request for the file's sealed receipt waited ten minutes, and was told to ask again.

**The cause.** A sealed certificate covers a sector's first segments. The new replica has a placeholder for the lost one, so the ledger certifies nothing after it.

**The fix.** While a request waits, the gateway looks at the file's sectors every 15 slots. If a replica has a placeholder before a segment that is not certified yet, the gateway saves the file again as a rescue does: under the same version, and without a charge. The request then waits for that copy.

Certifying segments beyond a placeholder was rejected, since it changes the ledger's rules and what a certificate says.

**Tested by** `a_file_behind_a_placeholder_is_saved_again_for_its_sealed_receipt`, in `objects`, on a stand-in for the ledger. It has not been run on real nodes.

**The cost.** The gateway pays for the second copy. Requests at different gateways may each make one.

## `put --wait-sealed` refused the new copy

**Found by** a model that reread the fix. The command required the sealed receipt to have the same pieces as the masked one. So its wait ended with the false message that the file may have been overwritten.

**The fix.** It requires the same name, version and metadata. If the pieces differ, it checks the new receipt against the local file before it keeps it.

**The test** is `wait_sealed_takes_a_new_copy_of_its_version_only_if_that_has_the_same_bytes`. Its copies are sealed by real nodes, but the test makes them in the gateway's place.

**The cost.** The file is read once more in that case.

The wait still has no time limit while a repair could end it, as when no spare node has room. It says what it waits for, and fails once the file is lost or its term is over.
